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

**Not tried:** vector instructions. The fields are 4 to 13 bytes long, so one or two 8-byte words already cover each.
