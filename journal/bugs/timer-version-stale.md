# A timer's version loses against an earlier result

**Found by** an independent test of the operators (a model).

**Symptom.** A function emitted `FAULT, FAULT, CLEAR`, the last from a timer, and the join kept `FAULT`. A timer's version also took effect one lateness after its timestamp.

**Cause.** Timers bypassed `VersionPositions`, and the sorter passed batches of records without firing the timers between them.

**Fix.** The sorter advances the function's time between any two log times. A timer's version takes its timestamp, or the position of its key's previous version if that is later. The versions' time then follows the watermark, and never falls below the one that is stored.

**Test.** `DerivedVersionsTest.appliesATimersVersionAtItsTimestamp`, and the simulator with `RandomJob.createWithDerivedVersions`.

**Cost.** A join waits one lateness longer for versions that timers can produce. Snapshots have a new section, `version-time`.
