# The CSV cells `A+` and `<C` were read as the constants `A` and `C`

- **Found by** an independent test (a model).
- **How it showed.** The rows were accepted with other grades, and without a reject.
- **Cause.** Cells were looked up like header names, without any character that is no letter or digit.
- **Fix.** Only case, white space, underscores and a hyphen between two words are ignored.
- **Test.** `AmbiguousCsvTest.rejectsAConstantWithOtherCharactersThanSeparators`.
- **Cost.** A spelling such as `n/a` for the constant `NA` is now a reject.
