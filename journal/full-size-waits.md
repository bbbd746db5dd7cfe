# The waits at the full size

[The first runs at the full size](full-size.md) showed machines that mostly wait. This entry measures the changes that followed.

**Questions.** Where do the 190 ms of an alert go that those runs did not measure? With 400 workers, how long do an alert and a close take before and after the changes, beside the floor?
One machine cannot answer that: it has the cores of 4 of the 25 worker machines, no round trip between replicas, and no host that withholds cores from some machines only.

**Method, fixed before the first run.** The full shape in three zones: 25 worker machines with 16 workers each, 9 brokers, 2 million readings/s from 8 million meters. A few more machines are started, and those that wake most slowly from short sleeps are dropped before the first run. The clocks are kept in step.

1. A short cluster without a large store finds the causes, with the work in progress. Its figures are no result.
2. A second cluster alternates c5f77139 and the new build, three times each, and runs the floor once. Each run has new processes, 200 s of load, 60 s windows at a random phase, and 4 slots of 46 windows of history. A sixteenth of the keys are verified.
3. Its last run has all 2 TB and the job's 5-minute windows, on the new build.
