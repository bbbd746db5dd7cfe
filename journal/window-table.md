# Compact entries, merged in place

**Problem.** The window table was the largest term of the live grid job: 499 ns per reading, against 53 to 92 for a prototype with fixed slots. A reading looked its key up three times,
decoded two accumulators, allocated a third and encoded it. An entry with 77 bytes of key and value took 151 in memory, so workers of `2g`, with 913 MiB of state memory, evicted open windows and read them back with `pread`.

## Layout

| option | verdict |
| --- | --- |
| entries inline in fixed-width slots | Not built. An insertion into the ordered table would move whole entries, empty slots would cost an entry each, and other lengths would need a second backend. The prototype was no faster that way than with dense ids. |
| variable-length integers in memory | Not built: about 40 bytes, but a value that grows moves. |
| copy on write instead of an undo log | Not built. It makes the delta a sequential read, but needs a garbage collector for the pages. |
| a header of 4 bytes and a slot of 8 | Chosen: about 94 bytes. No stored format changes. |

- The hash is recomputed from the key, and stored only for derived keys. One flag replaces the epoch of the last change.
- A slot has a prefix of the order and the entry's page and offset. The reference takes bits from the prefix as the table grows, so there is no size limit. Equal prefixes are ordered by their entries.
- The index grows by half at a load of 3/4, where it doubled at 5/8. It is about a quarter of its former size, so the early page faults for the next doubling are gone.
- Once a quarter of a table has changed, the delta scans its pages for the flag, and keeps no list of addresses.
- The flush rule compared the log with the tables' memory, so smaller tables flushed sooner. It now counts 48 bytes more for each entry.

## Figures

One worker's share of the live job on one thread: four stores with 667,000 meters each, 7.5 readings per window, 913 MiB, overlapping windows, 18 snapshots per window, and an append to the history at each close.
It uses the worker's JVM options, and checks the readings' count in the fired windows. The figures are ns of CPU time, in three alternating runs of the second window. Other work kept the machine's load average between 35 and over 100 on 32 cores.
Each row includes those above it.

| version | update, per reading | snapshots, per reading | scan, per window | peak memory, MiB |
| --- | --- | --- | --- | --- |
| 0.3.0 | 534, 603, 486 | 68, 67, 58 | 106, 68, 114 | 894, 869, 894 |
| compact entries, a merge with one lookup after the prefetch | 233, 264, 241 | 58, 60, 50 | 120, 145, 121 | 627 |
| huge pages | 174, 267, 227 | 48, 52, 45 | 115, 116, 114 | 629 |
| a generated merger of two encodings; copies by words | 190, 168, 168 | 50, 41, 52 | 76, 60, 95 | 629 |
| a batch per call, whose prefetch is the only probe | 189, 179, 188 | 55, 44, 56 | 123, 89, 145 | 629 |

The last row gained nothing, and its scan was slower: its prefetch loop skipped absent entries with a branch. Two further alternating runs had 400,000 meters per store:

| version | update | scan |
| --- | --- | --- |
| a record per call | 190, 170 | 73, 85 |
| a batch per call, with that branch | 211, 190 | 181, 132 |
| the same with a compacted list of addresses | 191, 141 | 88, 71 |

The branch costs nothing in a loop by itself, and the cause was not found. The gain of batches is within the noise. They stay because they also prefetch the other panes of disordered records.
With 4,096 meters per store, which fit the cache, a get and a put took 228, 267 and 214 in 0.3.0, and 222, 195 and 192 now; the merge took 138, 134 and 129.

**Roofline.** Under the same load, a loop of independent random loads took 16 ns for a slot and 32 for an entry of 81 bytes, and a copy of an entry 5. An update makes three copies, with its before-image.
With about 20 for the merge, that is 85 ns, so the update is at about twice its roofline. In its profile, the prefetch is 47%, the insertion, the write and the before-image 22%, and the merge 14%.

### A small replay gains nothing

`benchmarks/grid efficiency --rate 400000 --readings 12000000` with one worker, one region and two cores for the engine, on 3031a9f4 with only these changes. All runs were exact.

| thousand readings per CPU-second | 3031a9f4 | with these changes |
| --- | --- | --- |
| cold | 367, 415, 409 | 354, 394, 380 |
| warm | 573, 596, 641 | 596, 608, 621 |

The cold runs are 3 to 7% slower. In one profile of each, the window operator took 188 and 175 ns per reading, and the JIT compiler 521 and 591.
These 1.6 million meters fit in memory either way, and the former prefetch took only 37 ns, probably because the combiners emit their keys in the order of insertion.
The live job with 8 million meters was not timed with these changes alone.

## Wrong guesses

- **The allocator's tunable gives huge pages.** With `glibc.malloc.hugetlb=1`, only 47 MB beside the heap were huge pages. Blocks of 2 MiB are now aligned mappings with `madvise`, after which about 300 MB were.
- **A copy of a template class lets the JIT compiler remove the objects.** It did in one run of three of the row for huge pages, which is the fast one; the others allocated 244 bytes per reading.
  The window's classes are compiled early, probably before their callees have profiles. The generated merger now decodes both values itself, and is compiled alone. It allocates only the strings.
- **The JVM's copy is quickest above 64 bytes.** It took a third of a scan although the entries had been prefetched, probably because its masked load touches the next cache line.

## What remains

| term | cost | why it stays |
| --- | --- | --- |
| the delta | see [the replay's profile](replay-profile.md) | It has no single hot spot. Packing from the table's pages would save an estimated 15 ns. |
| a close with 28 windows of history in runs | per window: read 310, append 118, later flush 118 | 127 of the read are the copy and checksum of 500 bytes. Counting elements of equal length without dependent loads took that step from about 118 to 47; single runs. These terms do not explain the 12 s on real machines. |
| windows that do not fit in memory | 2,000 ns per reading, and 650 for flushes and compactions | Each reading reads a block. Merge operands in the runs would avoid that, but compaction, rescaling and savepoints would need the job's merge function. Not built. |
