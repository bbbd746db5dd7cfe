# Pinning a savepoint of the full history

The grid job's history has 288 slots on 2,800 tasks, and so 806,400 files. `savepoint create --pin` should take less than a minute at that size.
Each row is one run with that many small files, 2,800 tasks and one coordinator, on a machine that other work overloaded.

| design | coordinator | store | result |
| --- | --- | --- | --- |
| the leader reads all manifests, lists the store and writes every file's name | default: serial collector, 768 MiB | SeaweedFS | failed after 70 s, when a pause of 658 ms ended its leadership |
| the same, with eight concurrent listings | G1, 2 GiB | SeaweedFS | unfinished after 75 s |
| the same | serial collector, 4 GiB | SeaweedFS | 55 s; a second run was unfinished after 70 s |
| the savepoint names only each region's checkpoint | default | directory, 804,962 files | 3.9 s, with the command's start |

The sequential listing was the first guess, and was only one of several steps that grow with the file count. In the 55 s run, the manifests took about 15 s, dividing the names 12 s, and the listings 12 s.
The concurrent listing stays for `job submit --savepoint`, which took 69 s without it and 31 s with it.

The last design was chosen. The collector, a cancellation and a restore resolve the checkpoint's references themselves.
So each collection reads the manifests of every pinned savepoint, and a missing state file is found only by a restore.
