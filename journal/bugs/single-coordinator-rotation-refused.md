# A single coordinator without a disk refuses the rotated secret

- **Found by** independent testing of c5f77139.
- **Symptom.** In round 2 of the rotation, it ended with `the store belongs to another cluster`.
- **Cause.** `Membership` compared the registrations only with the coordinator's own secret, and took any changed registration for another address.
- **Fix.** A registration is the cluster's if the coordinator accepts its secret. Another address still needs a data directory or a peer, and a running holder still answers the challenge.
- **Test.** `SecretRotationTest.rotatesTheSecretOfASingleCoordinatorWithoutADisk`, and `MembershipTest.acceptsALostDiskDuringARotationOnlyAtTheRegisteredAddress`.
- **Cost.** None.
