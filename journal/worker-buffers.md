# A worker's buffers

## One budget for all jobs

Each job divided the whole buffer memory among its own tasks. Eight jobs and a sink outage exhausted the heap of every worker.

| option | verdict |
| --- | --- |
| a fixed number of job slots | Wastes most of the memory under one job, and refuses the job after the last slot. |
| restart all jobs with new shares | A submission would roll back unrelated jobs. |
| one pool, first come first served | A blocked job takes all of it, and then blocks the others. |
| **an equal share for each task, read at each use** | Chosen, and the only one built. |

A sink or join that holds more than its new share spills the excess at its next snapshot, and credit windows shrink with the next grant.
Granted credit is not revoked, and fetch buffers and combiners keep the size that they had at the task's start.

## A full disk

A failed spill failed the job, which then failed again at the same position. Pausing until the disk has space can deadlock, since the waiting records
are what fills it. But a spilled blob needs the disk only until a checkpoint has stored it. So a refused blob stays in a reserve on the heap until then.

Once an eighth of the reserve is used, each task of the job takes one step per checkpoint. Stopping them entirely could let a join's records refill the
reserve before the source of its versions runs.
