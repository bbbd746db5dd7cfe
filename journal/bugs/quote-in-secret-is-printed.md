# `job submit` prints a password that has a quote

- **Found by** independent testing of c5f77139.
- **Symptom.** A `--param` value with an odd number of double quotes appeared in a warning on standard error, also from an `@FILE`. By reading, the mask also missed a URL's password with a `/` or a space, and a JSON member.
- **Cause.** Picocli splits a map option outside quotes, and warns through its own tracer, which no mask sees. The mask's URL pattern assumed percent-encoding, and its settings needed a `=`.
- **Fix.** The parser takes values literally, and its tracer is off. A URL's password extends to the last `@`, unless it starts like a port. JSON members and Oracle's `user/password@` are settings.
- **Tests.** `CommandArgumentsTest.printsNoValueWithAQuote` and `takesParameterValuesLiterally`, `SecretMaskTest.masksRandomPasswords`.
- **Cost.** A URL with a password and a later `@` is masked up to that.
- **Limit.** `http://name:80/a@b` is a valid URL without a password, so a password of up to five digits before a `/` is not found.
