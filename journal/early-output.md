# Storing a close's output during the lead

**Question.** A speculation has a close's bytes seconds early. Shards could take and store them as provisional chunks, which the close confirms or revokes. That changes the stored format, recovery and rescaling. What would it gain?

**Method.** `experiments/unstored-close-output.patch` omits the chunks from each checkpoint, as if they were already stored. The output stays exact without a fault.
It gives an upper bound for the store's part, since it charges nothing for the early writes or for repairs. The simulator also runs with results of 16 bytes, which removes their way to the shards.

**In [the simulated close](wide-checkpoint.md#the-simulated-close)**, with 128 workers, 10 shards of 9 MB and a sink that needs 1 s. Cells are the mean and the range of eight closes, in ms after the due time.

| | committed | visible |
| --- | --- | --- |
| unchanged | 842 (680 to 1,060) | 1,620 (1,537 to 1,682) |
| the chunks are not stored | 587 (505 to 684) | 1,669 (1,606 to 1,745) |
| they are not sent either | 559 (480 to 655) | 1,565 (1,514 to 1,659) |

**On real processes:** 17 workers on 8 cores, 200,000 readings/s, 8 shards, windows of 15 s, and SeaweedFS behind the delay proxy. A close has 23 MB, which one broker takes before the commit.
The output was exact. The machine's other cores were saturated, and the shards wrote with their groups except in the last row.

| run | the last shard has published, ms after each close |
| --- | --- |
| unchanged | 2,153, 1,905, 1,453, 1,294 |
| the chunks are not stored | 1,534, 921, 838 |
| the same again | 13,803, 1,691, 1,079, 1,038 |
| the chunks are stored, in [the shards' own objects](wide-checkpoint.md) | 10,919, 1,248, 1,149, 1,274 |

The cores were not free for three pairs. The two first closes above 10 s came soon after a cold start, and were not examined. A second unchanged run reached its time limit before its verification.

**Result: not built.** It moves the commit 0.25 s earlier in the simulator, and 0.3 to 0.6 s in the last two closes on real processes, of which the shards' own objects have since taken a part. Output appears earlier only while the commit is later than the sink's own write.
In one run on 400 workers, three closes committed after 1.6, 1.9 and 1.5 s, and the last shard had written to Kafka after 1.9 to 2.2 s in the first two. With b34e5af0, two closes committed after 1.2 and 1.3 s, and those writes ended after 1.7 and 1.9 s. So the close would gain little there until Kafka is faster.
