# The end of a password was shown

- **Found by** an independent test of the interfaces (a model).
- **Symptom.** `job status` showed `password=***;Tr0ub4dor9` for a JDBC URL.
- **Cause.** `SecretMask` ended every unquoted value at `;`, `'` and `"`.
- **Fix.** In a URL's query only `&` ends a value. Elsewhere a separator ends it only if another setting follows, and escaped quotes and braces are recognized. The old patterns remain for stored code digests.
- **Test.** `SecretMaskTest.masksAllOfAPasswordInAQuery` and `masksAllOfAPasswordWithSeparatorsInText`
- **Cost.** A closing quote directly behind a password is masked with it.
