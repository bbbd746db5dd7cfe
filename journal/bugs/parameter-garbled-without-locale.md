# A parameter loses its non-ASCII characters without a locale

- **Found by** an independent test of the command line (a model).
- **Symptom.** Without `LANG`, `--param shop=Jyväskylä` was stored with U+FFFD for each byte of `ä`, and the job's filter matched nothing.
- **Cause.** The JVM decodes arguments in the locale's encoding, which is then ASCII.
- **Fix.** `bin/weir job` runs in `C.UTF-8` if no locale is set. Every command refuses an argument that still has U+FFFD, also from an `@FILE` that is not UTF-8.
- **Failed attempt.** Setting the locale for all commands changes the nodes' default `Locale` from `en_US` to `en`, and so the output of a job that formats a currency.
- **Test.** `CommandArgumentsTest.refusesUndecodableArguments`.
- **Cost.** An argument cannot contain U+FFFD itself.
