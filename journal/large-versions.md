# Versions that are a large part of the heap

## Problem

[Versions of 10 MB ended a `512m` worker](bugs/large-version-copies-exhaust-heap.md), against P4. Each layer of the state copied a version whole, and each task kept its last decoded one outside its budget.

## Options

| option | verdict |
| --- | --- |
| shrink the buffers of the flush after a large entry | Tried before; the worker still ended. |
| reserve heap across tasks and flushes | Not built for every layer. [Reads of large values](bugs/concurrent-large-reads-exhaust-heap.md) have a reservation. |
| **store a version above 256 KiB as a reference, with its value in parts** | Chosen. References existed for tied versions. The state now sees no large entry, and an earlier release's value reads as one part. |
| never cache a decoded value above the budget | Rejected on paper: a hot key would decode its version for each record. The task keeps it behind a soft reference instead. |

## Measurements

`LargeVersionJob` with 40 versions, on one `512m` worker with 2 threads and 16 tasks; one run each, two for 10 MB.

| version | result |
| --- | --- |
| 10 MB | finishes in 13 s, and in 11 s with 4 threads and 32 tasks |
| 16 MB | finishes in 22 s |
| 20 MB | ended the worker |

A join still holds a frame, the encoded version and the decoded one at once, beside the producers' copies. So a version above a tenth of the heap, which is 16 MB there, now fails the job with its size and the remedy.
A record too large for its producer to create and encode still ends the worker, as on any edge.
