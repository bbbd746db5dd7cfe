# File names that the locale cannot decode failed a file source

- **Found by** an independent test of the connectors (a model). It was a regression of the check for a truncation before the first checkpoint.
- **Symptom.** With `LC_ALL=C`, a directory with `上海.csv` and `北京.csv` failed each attempt with a truncation of an unchanged file.
- **Cause.** The initial identities were keyed by the decoded path, in which each such byte is U+FFFD. Two files shared an entry, so later partitions got another file's identity.
- **Fix.** The key is the path of the file's URI, which escapes the bytes.
- **Test.** `FileSourceTest.hasAnIdentityForEachFileWhoseNameCannotBeDecoded`.
- **Cost.** One more `stat` for each file at the submission.
