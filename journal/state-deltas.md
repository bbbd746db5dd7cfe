# Deltas at long checkpoint intervals

**Problem.** The grid job wrote about 140 bytes to the store for each reading. A window entry has 93 bytes, and each checkpoint copied those that had changed. Flushes then wrote the same windows again, shortly before they closed.
Checkpoints 10 s apart merge changes, but the flush rules counted snapshots: the log then grew to 1.1 GB for one task.

## Encoding

| option | verdict |
| --- | --- |
| variable-length integers in the codec | not built: it changes all stored values, and a value that grows moves in its table |
| a mask of the bytes that differ from the previous entry | not built: an estimated 32 bytes for each entry |
| transposed bytes, then Zstandard | not built: estimated to be as small as the next, at several times its cost on the task's thread |
| columns of 8-byte words, keeping only the bits that vary (`Long.compress`) | chosen: about 20 bytes, and 62 ns for each entry in a profile of the running job |

The hash is recomputed from the key. One negative number makes all high bits of a column vary, so a column may use Gray code.
One id of another length would misalign a whole section, so entries are grouped by length.

## Shortening the log without a flush

A delta that has nearly all entries of a window is almost a copy of it. Adding the others makes the earlier deltas obsolete, and the window's close makes all of them so.
Large changes therefore get blobs of their own, which can be dropped singly, and a flush skips a namespace that such blobs restore.

Writing a whole copy in place of each flush at 25 ms intervals too was not built: it would run on the task's thread, in a checkpoint that alerts wait for.
Requesting snapshots to advance each flush was rejected, since every task of the region would write a delta for each. The commit notice starts the flush instead.

## Figures

One keyed store with the grid job's entry layout and synthetic values: 200,000 meters, random readings every 4 s on average, ten windows of 60 s, a new history slot for each, and snapshots at most 150 ms apart during a close.
Sink output is not included. Each row is one run on a shared machine; the bytes are deterministic, and the times are rough.

| interval | version | delta bytes per reading | file bytes per reading | snapshot CPU time per reading | largest restore, without a disk cache |
| --- | --- | --- | --- | --- | --- |
| 10 s | before | 39.6 | 3.8 | 66 ns | 1,101 MB, 3.3 CPU-seconds |
| 10 s | after | 9.3 | 2.6 | 76 ns | 10 MB, 0.6 CPU-seconds |
| 25 ms | before | 97.3 | 32.7 | 204 ns | 65 MB, 0.3 CPU-seconds |
| 25 ms | after | 24.6 | 32.9 | 315 ns | 25 MB, 0.4 CPU-seconds |

No delta is a whole copy at 25 ms, so that pair shows the encoding by itself: a quarter of the bytes. The rest of the restore's gain at 10 s is the shorter log's.
Runs are not packed, and are now the larger part at 25 ms.
