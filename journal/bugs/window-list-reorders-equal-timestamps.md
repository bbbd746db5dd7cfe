# A window's list reordered records with one timestamp

- **Found by** independent testing of c5f77139.
- **Symptom.** `off` and `on` within one millisecond reached the sink as `on`, `off`, for 100 of 100 keys. `coGroup` and `join` did the same.
- **Cause.** `RecordPanes` broke ties by the encoded value, and stored no position. Interval joins and sessions have no such comparison.
- **Fix.** From format 5 on, the partition, offset and result path follow each stored value. Stored records without them keep their order, and come first. Operators before such a window number their results if any can emit several. The arrival order was no option, since it differs between runs; for the same reason, results without an input record are ordered by [their key's hash](reduce-with-another-key-reorders.md) before their sequence number.
- **Test.** `WindowListOrderTest`, and the three `lists…` cases of `ResultPathTest`.
- **Size.** Positions count toward the limit of a list that is read. With `512m`, 0.4.0 listed 780,000 integers from a `flatMap`. Fixed-width positions stopped the job at 343,000. `InputPositions` omits insignificant bytes and sorts without decoding, and 480,000 pass. The changelog has the upgrade step for the rest.
- **Cost.** About 10 bytes for each stored record, and 8 or more with a path. With fixed-width positions, a million records with skewed keys took 1226, 1809 and 1687 ms of CPU in the test driver, against 1621, 1414 and 1443 ms at c5f77139. Behind a `flatMap`, they took 1291, 1264 and 996 ms, against 1572, 904 and 875 ms. The runs alternated on a shared machine.
