# A command with `--directory` sent the token to another program

- **Found by** an independent test of the coordinator (a model).
- **Symptom.** A local cluster was stopped, and another server listened on its coordinator's port. `job list` sent it the token 258 times.
- **Cause.** Only a command with `--coordinators` asked for [the proof](token-sent-in-plaintext.md).
- **Fix.** Every client without TLS asks for it.
- **Test.** `PlaintextProofTest.sendsNoTokenToAnotherServer`.
- **Cost.** While the nodes of an earlier release run, only `cluster stop` of this release works on their directory.
