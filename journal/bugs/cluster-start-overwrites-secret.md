# `cluster start` replaces an existing secret

- **Found by** an independent test of the command line (a model).
- **Symptom.** A first `cluster start` in the directory of `certificate create` replaced `secret`, and the key store no longer opened.
- **Cause.** `LocalCluster.saveCluster` wrote `secret` and `token` in any directory without `cluster.json`.
- **Fix.** The new cluster uses the existing secret. A `token` that does not derive from it is refused before anything is written.
- **Test.** `ClusterCommandTest.keepsCredentialFilesOfDirectory`.
- **Cost.** None.
