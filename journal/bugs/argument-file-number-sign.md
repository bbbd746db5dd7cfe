# `#` ends an argument in `@FILE`

- **Found by** an independent test of the command line (a model).
- **Symptom.** `--param tag=ab#cd` in a file gave `ab`, without a message.
- **Cause.** Picocli starts a comment at any unquoted `#`.
- **Fix.** `CommandArguments` expands the files with the same tokenizer, and only an argument that starts with `#` begins a comment. Picocli can only disable comments, which the shipped `conf/` files have.
- **Test.** `CommandArgumentsTest.keepsNumberSignInsideArgument`.
- **Cost.** A comment needs a space before its `#`.
