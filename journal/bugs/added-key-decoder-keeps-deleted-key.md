# After an update added a key decoder, a join kept a deleted key

**Found by** an independent review of the [fix for false expiries](false-tombstone-expiry.md) (a model). Release 0.2.0 keeps the key too.

In each case a tombstone expired unread while the source had no key decoder, and the updated job reported no error.

| trigger | cause | fix | test in `TombstoneExpiryTest` |
| --- | --- | --- | --- |
| The job was stopped, and `delete.retention.ms` was raised before the update. | Its samples lacked the setting, so only the raised one counted. | Every source reads the setting. | `refusesAGapAfterTheRetentionWasRaisedAndAKeyDecoderAdded` |
| The job failed at the tombstone until that expired, and then continued. | Later samples replaced the expired one. | The identity keeps the sample of a passed, expired gap. A source with a key decoder refuses it. | `refusesAKeyDecoderAfterAnExpiredGapWasPassed` |
| A later `skip-removed` discarded that sample, as a further review (a model) showed. | Its error named the gap only with a key decoder. | It names a passed gap in every source, and [the repair keeps it](repair-discards-tombstone-sample.md). | `reportsAPassedGapTogetherWithAnInvalidPosition` |

**Cost.** A task without a key decoder sends one `DescribeConfigs` request every 5 s, ahead of a fetch. It does not block, and after an error the last known setting applies. Without the permission, every gap counts as an expired tombstone.
Such a task does not read the log again to prove a gap harmless. So an added key decoder also needs one `accept-log` after a gap at the upgrade from 0.2.0, or in a first read that outlasted the retention.
