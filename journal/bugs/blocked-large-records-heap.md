# Blocked senders kept whole large records on the heap

- **Found by** an independent test of large state (a model).
- **How it showed.** A default worker ended within 3 s while 64 tasks sent records of 16 MB to a slow one.
- **Cause.** A queue never spilled its first frame or that frame's fragments. Also, encoding such a record takes over 20 ms, so the scheduler added a thread, which began the next one.
- **Fix.** A large record spills beyond its channel's credit window, at both ends. Of the actions that have allocated over 4 MiB, only as many as `--threads` are replaced within their first second.
- **Failed attempts.** Spilling alone still failed. Letting the channel mark its thread failed in some runs, probably because the mark came only after the encoding.
- **Test.** `BlockedChannelTest`, `LargeActionTest`.
- **Cost.** Records between the credit window and 1 MiB now pass partly through the local disk. A task can wait 1 s behind such actions.
