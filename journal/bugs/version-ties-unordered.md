# Records with one log time reach a version function out of order

**Found by** an independent test of the operators (a model).

**Symptom.** Behind a shuffle, 40% of the readings joined the event before their feeder's last one.

**Cause.** `LogTimeSorter` sorted by log time and partition, so ties kept their order of arrival.

**Fix.** The offset is part of the sort key. A restore rebuilds the keys.

**Test.** `DerivedVersionsTest.breaksTiesOfTheLogTimeByOffset`.

**Cost.** 8 bytes for each held record.
