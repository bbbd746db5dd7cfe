# A quoted argument in an argument file loses its backslashes

- **Found by** an independent test of the clients and connectors (a model).
- **How it showed.** `'pattern=\d+ kWh'` in an `@FILE` became `d+ kWh`, and the job filtered out valid rows.
- **Cause.** `StreamTokenizer` interprets C escapes within quotes, and drops the backslash of an unknown one.
- **Fix.** Quotes follow the shell's rules: single quotes are literal, and double quotes escape only `"` and `\`.
- **Test.** `CommandArgumentsTest.keepsBackslashesLikeAShell`.
- **Cost.** An argument in a file cannot contain a line break.
