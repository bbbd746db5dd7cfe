# A usage error prints a password from `@FILE`

- **Found by** an independent test of the command line (a model).
- **Symptom.** After a mistyped option in an argument file, the error quoted the following `password=...`.
- **Cause.** Picocli's messages quote unmatched and unconvertible arguments.
- **Fix.** Each value from a file is replaced by its file and line. Masking by name is not enough: a space or a quote makes the password's end an argument of its own.
- **Test.** `CommandArgumentsTest.masksValuesOfFileInUsageError`.
- **Cost.** Harmless values from a file are hidden too.
