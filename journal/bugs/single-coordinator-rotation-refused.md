# A single coordinator without a disk refuses the rotated secret

- **Found by** independent testing of c5f77139.
- **Symptom.** In round 2 of the rotation, it ended with `the store belongs to another cluster`.
- **Cause.** `Membership.hasOtherSecret` ignores `--accepted-secret-file`.
- **Open.** No fix has been tried.
- **Test.** `SecretRotationTest`, an expected failure.
