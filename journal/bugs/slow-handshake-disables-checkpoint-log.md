# A slow handshake keeps a region from using its checkpoint log

- **Found by** a review of the code at c5f77139, and not seen on a cluster.
- **Symptom.** If a connection to the broker takes over 150 ms to set up, every append would time out, and the region would write only to the store.
- **Cause.** The first append opened its own connection within its timeout. The probe after the failure closed that connection, and used a shared one.
- **Fix.** A writer's probe opens the connections that its appends have used.
- **Test.** `CheckpointLogSetupTest.opensNoConnectionForTheAppendsAfterAProbe`.
- **Cost.** One round trip per probe.
