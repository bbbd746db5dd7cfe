# Regions that follow a directory reached no cut after an upgrade

- **Found by** an independent review of the file fixes (a model).
- **Symptom.** After an upgrade from 0.2.0, updates were refused, since the log time of an old file differed between two regions at equal offsets.
- **Cause**, inferred from the code. One region had read the file before the upgrade, and had stored its rows as an undecided jump. The other read it afterwards, and confirmed the jump, since a young partition's jump needs no successor. Only reading a record set that provisional time, so the first region waited for a further row.
- **Fix.** `StoredTimeJumps` derives the provisional time of a run from an earlier release. A snapshot with runs now always has the section `time-evidence`, which identifies this release.
- **Open.** With the fix, 1 of 4 upgrades still reached no cut, on an overloaded machine. One region kept two files at their start times, with equal offsets and exact output. That cause is unknown, and no test shows it yet.
- **Test.** `StoredTimeJumpsTest`
- **Cost.** [The trust in early jumps](bug-trusted-early-jump.md) also applies to those that are undecided at the upgrade.
