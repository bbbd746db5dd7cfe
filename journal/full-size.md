# Where the time goes at the full size

**Question.** With 2 TB of state, 400 workers and 2 million readings/s, where does the time of a close and of an alert go, and does the cluster survive a destroyed machine and a restart with empty disks?
One machine cannot answer that: it has a thirtieth of the disk space, and the cores of 4 of the 25 worker machines.

**Method, fixed before the run.** One run of the full shape in three zones, with 8 million meters, 288 slots of `history-depth=46` on a store of one replica, and the job's 5-minute windows.
It has three closes. A machine is destroyed after the first, and all workers restart with empty disks after the second.
`benchmarks/deployment/local --zones 3 --history-slots 4 --history-depth 46` rehearsed it at 20,000 readings/s, with exact output.
