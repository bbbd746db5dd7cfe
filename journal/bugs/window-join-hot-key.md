# A hot key in a window join exhausts the heap

**Found by** an independent test of other jobs (a model).

**Symptom.** A worker with 2 GB ended on a window in which one key had 5 million records.

**Cause.** A key's records in a pane were one entry, which the firing read, copied and decoded whole.

**Fix.** Beyond 128 KiB, a key's records go to further entries (`RecordSegments`), and its list refers to them. The firing decodes one of them at a time.

**Test.** `HotKeyJoinTest`.

**Cost.** The segments [need a merge](hot-key-window-join-order.md). A window join has two new tables, `record-segments-0` and `-1`.
