# A time to live for map entries

The store removes an expired value in a compaction, at any moment and without telling the operator. The existing large map could not allow that: its size, its index entries and its mappings are separate values that must agree.

| option | verdict |
| --- | --- |
| keep that map, and remove each mapping through a queue of expiry times | Not built: an insertion and its removal take about eleven store operations, cold maps must be read back, and an idle task reclaims nothing. |
| an append-only index with holes | Not built: iteration costs all writes within the time to live, so one hot entry makes it unbounded. |
| linear hashing, with pages that expire with their last mapping | Chosen. An absent page is an empty one, so compactions reclaim idle keys with no further mechanism. A `put` is two reads and one write, and one read for a small map. |

Expiry would invalidate a count of the mappings, so each new key samples the load instead: it adds a page if its own has 256 bytes, and removes one if its own was empty. For the same reason `size()` reads all pages.
The pages depend on when expired mappings were dropped, which depends on checkpoints, so `toMap()` sorts by the encoded keys.
