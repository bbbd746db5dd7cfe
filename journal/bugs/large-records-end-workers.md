# Records below the size limit end workers

- **Found by** independent testing of c5f77139.
- **Symptom.** Eight records of 60 MB through a stateful function and a keyed sink ended a default worker.
- **Cause.** Each stage copied a record several times, outside any budget. A few bytes after the value doubled a full `ByteWriter`. A sender copied its batch to a frame and then to fragments, and `MergeBuffer` merged the record with small ones.
  A checkpoint read each spilled blob whole, twice. `OrderedOperator` kept a released record on the heap while its consumer was blocked, and a chunk builder its largest array for ever. Release 0.4.0 ended a `1g` worker with records of 33 MB from a source straight to a sink.
- **Fix.** A record above 1 MiB has [its own frame and blob](../../docs/internals/memory.md#large-records), and each read of it reserves in `LargeValueBudget`. An edge refuses a record above an eighth of the heap before it allocates the encoding.
- **Measured.** Eight records through a stateful function, a stateless one, and straight to a keyed and an unkeyed sink, on one worker with 2 threads: all finish with 66 MB on `2g`, and with 41 MB on `1g`. Without the refusal, all ended a `1g` worker with 55 MB.
- **Failed attempt.** An eighth of the heap was too much at `96m`, where 16 MiB are fixed: records of 1.9 MB ended the worker when two were processed at once. Below about `384m`, the limit and the budget are a seventh of the heap above that. Records of 0.9, 1.4 and 2.2 MB then finished.
- **Test.** `HeapLimitTest`, `LargeRecordOrderTest`, `RecordLimitTest` and `ChannelRestoreTest.sendsALargeRecordAloneAndInFragments`.
- **Cost.** In release 0.4.0, a function that only read the length took 41 MB on `1g`, and not 55 MB. A record between those sizes may have passed, and is now refused. On `96m`, single records of up to 4.0 MB passed and 4.6 MB ended the worker; the limit is now 2.2 MB. The publications of chunks above 3 MiB wait for each other [within a sink](blocked-sink-delays-other-sinks.md).
  Seconds for a job with a stateful function on a `2g` worker, in three alternating runs on four reserved cores of a shared machine:

  | records | release 0.4.0 | with the fix |
  | --- | --- | --- |
  | 3 million of 100 bytes | 7.3, 7.6, 7.0 | 6.7, 7.2, 7.6 |
  | 200 of 500 kB | 0.6, 0.6, 0.5 | 0.8, 0.8, 0.6 |
  | 40 of 4 MB | 1.6, 2.1, 1.8 | 1.6, 1.6, 1.6 |

- **Not covered.** The job's own objects. A join at its limit of waiting records keeps the next record of each channel on the heap.
