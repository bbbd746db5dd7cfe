# JSON decoding

**Problem.** Parsing is the largest fixed cost of a reading, and users declare only a record type.

A document passes up to three decoders, which a fuzz test compares with each other.

| decoder | accepts | how |
| --- | --- | --- |
| compact | flat records of strings and integers, in the usual field order, without white space or escapes | generated bytecode without slow paths |
| flexible | any valid document in the usual field order | method handles around the general reader |
| general | everything, and it words the errors | a loop with a field lookup |

The usual order is sampled from the documents that reach the general decoder, so a producer's own order becomes fast after about a thousand records.

**Why a compact decoder.** The flexible one took 104 to 126 ns for a reading on a busy machine, and a hand-written decoder beside it 73 to 86 ns.
Its reader escapes into the slow paths, which real input takes a few times in 100,000 records, so every position update is a store and each document allocates 40 bytes.
With the compact decoder the same comparison gave 54 to 61 ns against 49 to 66 ns. In the grid job's profile, decoding fell from 11.6% to 9.7% of the workers' CPU time.

**Why bytecode.** The first compact decoder was a tree of method handles around a small reader. Once a malformed document had failed a guard, the reader escaped there, and was allocated again.
Generated code keeps the position in a local variable. With a branch for each check, it was then recompiled seven times in one drain, once for each new kind of malformed document,
so the checks now collect their results in one word. [efficiency.md](efficiency.md) has both gains.

## Fixed widths

The compact decoder took 49 ns, and a hand-written one without bounds checks 44 to 48: each field's position depends on the scan of the previous one. Ids and timestamps mostly have one width.
`WidthSpecializingDecoder` samples the widths, and generates a second compact decoder in which those of at least 15 in 16 documents are constants. Any other document is read again.

| variant | ns per reading, lowest of ten rounds |
| --- | --- |
| any widths | 49 to 52 |
| fixed widths, written by hand | 31 to 35 |
| generated, with a check of the array's end before each load | 45 to 48 |
| generated, for a padded array (kept) | 39 |

Removing that check had gained nothing with any widths. With constant offsets it probably lets the JIT compiler merge the range checks.
The first version sampled again after 65,000 other documents, which 1% of them reach every few seconds, and each time discarded the compiled loop. It now samples all documents, and keeps a width while 13 in 16 have it.
A `ThreadLocalRandom` for that cost 9 ns in the job, where it was not inlined, and nothing in the loop. A hash of the document's position and end has replaced it.

## Nested records and decimals

Only a flat document of strings and integers takes the compact decoder, and JSON is 47% of Nexmark's query 2 over Kafka.
A decimal of up to 15 characters is now the quotient of two exact numbers, which is rounded correctly, and needs no string for `Double.parseDouble`. Longer ones remain slow.

In ns per document in a loop, the lowest of 600 rounds in each of two runs. The three variants ran at the same time on a busy machine.

| document | before | short decimals, and a compact decoder for nested records | also decimals and booleans in the compact decoder |
| --- | --- | --- | --- |
| a Nexmark bid inside its event | 173, 196 | 133, 153 | 138, 146 |
| an id, a time, two short decimals and a boolean | 217, 228 | 102, 103 | 82, 84 |
| the same with one decimal of 16 or 17 digits | 427, 489 | 376, 399 | 439, 478 |

**The nested decoder won in the loop and not in the job**, so it was not kept (`experiments/compact-nested-records.patch`). In profiles of queries 0 and 2 on one cluster, decoding took 2.9 and 3.4 times LZ4 without it,
and 3.5 and 3.6 to 3.8 times with it, in one and two runs. Query 2 alone took 2.5 times, without a run to compare. The cause was not found; the JIT compiler's inlining budget is a suspect.

The last column is `experiments/compact-decimals.patch`, on top of that patch. It was not kept either: programs often print all digits of a double, and such a document then fails in two compact decoders first.

**Not tried:** vector instructions. The fields are 4 to 13 bytes long, so one or two 8-byte words already cover each.
