# A command sends the token in plain text to any address

- **Found by** an independent review of the command line (a model).
- **Symptom.** A command that lacked `--tls-key-store`, or had a wrong address, wrote the bearer token to that address unencrypted.
- **Cause.** `ApiClient` put the token on its first probe.
- **Fix.** Without TLS, the client first sends a challenge to `/health`. Only a coordinator that knows the secret and serves plain HTTP answers it, and beyond loopback that needs the node's `--allow-plaintext`.
  Requiring that option on commands too would have broken every documented command for such a cluster.
- **Test.** `PlaintextProofTest`.
- **Cost.** One more round trip for each coordinator that a command asks. A command with `--coordinators` and without TLS refuses the coordinators of an earlier release.
