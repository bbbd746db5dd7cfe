# The mask of a URL exposes the end of a later password

**Found by** independent testing of 2c3e27ec.

**Symptom.** The status showed `mongodb://app:***@ssw0rd` for a URL with a second password in its query.

**Cause.** The patterns were applied in turn. That of a URL ends at the last `@`, so it had removed the name of the later setting before that was searched.

**Fix.** All patterns and known secrets are searched in the unmasked text, and every character that one of them finds is masked. The stored digests keep their rule.

**Test.** `SecretMaskTest.masksAllOfSeveralSecretsInOneValue`.

**Cost.** The text between a URL and a later `@` can be masked too.
