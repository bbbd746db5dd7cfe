# A library's thread ended one worker after another

- **Found by** an independent review of the job isolation (a model).
- **Symptom.** A thread of a job's library exhausted the heap while a second job ran. No job was stopped, and all 5 workers ended within 11 s.
- **Cause.** A crash counted only for a job whose package was in the stack trace.
- **Fix.** If no job's package is, it counts for the jobs that have started threads.
- **Test.** `JobRegistryTest`.
- **Cost.** After two such crashes, a healthy job that has started threads can be stopped first. It resumes when the next suspect is stopped.
