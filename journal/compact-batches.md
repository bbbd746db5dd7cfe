# Compact batches

**Problem.** On five machines, the edge into the grid job's windows carried 108 bytes per reading, 216 MB/s. Their network cost about one core per 100 MB/s, so about 1,000 ns per reading.
A record has a header of 34 bytes, and its accumulator repeats the position, the timestamp, the power and the voltage.

**Roofline.** A reading has about 10 bytes of information on that edge: 23 bits of meter, 12 of feeder, 12 of power, 14 of voltage, and about 20 of position and times.
Ids that stay decimal digits, and offsets that are not deltas, make that about 14.

## Options

Synthetic records of that form, in one thread. Times are CPU time per record, on a machine with three runnable threads per core. Ranges cover four rounds in one JVM.

| option, with 150 records per batch | bytes | compression, ns | decompression, ns |
| --- | --- | --- | --- |
| none | 108 | | |
| LZ4 | 54.6 | 190 to 273 | 65 to 76, without allocation |
| byte columns, gathered byte by byte | 15.4 | 79 to 92 | 93 to 109 |
| **byte columns, transposed in vectorized loops** | 15.6 | 72 to 89 | 61 to 68 |

| records per batch | 150 | 32 | 8 |
| --- | --- | --- | --- |
| bytes, with ids of one length | 15.6 | 20.0 | 37.8 |
| bytes, with ids of varying length | 21.2 | 24.1 | 40.1 |

Varints and deltas in a second codec were not built. They would leave an estimated 50 bytes, since they remove neither the repeated fields nor the constant bits of digits,
and every operator that reads records in place would change.

The first estimate for columns was 35 ns for both directions, and the transposition was expected to halve that. Both were wrong. The profile was flat.
Its largest item, 14% for the search of an equal column, became a hash lookup, which was not timed.

## Choice

Frames are compressed where bytes cost more than that: between hosts, and as channel state in a checkpoint. They are expanded on arrival, and credit counts the expanded size,
so operators and memory bounds are unchanged. Older channel state needs no migration, because the uncompressed frame is still valid. Edges on the `kafka` transport are not compressed.

**Limit.** The gain needs full batches. With 16 sources and 2,800 window tasks on four host labels at 500,000 readings/s, a channel gets 11 records per second, and a quarter of the channels are local.
That edge carried 59 and 64 bytes per reading in two runs without alerts, and 114 in one where alerts kept checkpoints back to back.
The effect on a whole job's CPU time was not measured. On loopback, where bytes are cheap, it may be a loss.

## Combiners in checkpoints

A combiner kept its table across a marker if it had taken one record for every two entries, and the checkpoint stored it at about 90 bytes per entry. With checkpoints seconds apart, that always held.
Checkpoints on five machines had 310 to 455 MB, while 40 tables of up to 16 MiB merged only 1.4 readings per key.
A table above 256 KiB now stays only if it costs at most 16 bytes per record taken, as a shuffle would. This change was not timed by itself.
