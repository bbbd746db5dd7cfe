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

Only a flat document of strings and integers took the compact decoder, so JSON was 47% of Nexmark's query 2 over Kafka. A nested record of that form now has its own compact decoder, which starts at the reader's position.
A decimal of up to 15 characters is the quotient of two exact numbers, which is rounded correctly, and needs no string for `Double.parseDouble`.

In ns per document, the lowest of 600 rounds in each of two runs. The three variants ran at the same time on a busy machine.

| document | before | now | with decimals and booleans in the compact decoder |
| --- | --- | --- | --- |
| a Nexmark bid inside its event | 173, 196 | 133, 153 | 138, 146 |
| an id, a time, two short decimals and a boolean | 217, 228 | 102, 103 | 82, 84 |
| the same with one decimal of 16 or 17 digits | 427, 489 | 376, 399 | 439, 478 |

The last column is `experiments/compact-decimals.patch`. It was not kept: programs often print all digits of a double, and such a document then fails in two compact decoders first.
Those long decimals remain slow, since they take the JDK's parser.

**Not tried:** vector instructions. The fields are 4 to 13 bytes long, so one or two 8-byte words already cover each.
