# A header in another encoding made an optional column null

- **Found by** an independent test of the connectors (a model).
- **How it showed.** `Zählerstand` in Windows-1252 gave null in every row, without a reject.
- **Cause.** The invalid byte was decoded as U+FFFD and removed as punctuation, so the column counted as absent. A combining diaeresis had the same effect.
- **Fix.** A file is refused if it lacks a column whose name is not ASCII and its header is not UTF-8. Names are compared in NFC.
- **Test.** `AmbiguousCsvTest.refusesAHeaderWhoseEncodingHidesAColumn` and `matchesANameWithACombiningCharacter`.
- **Cost.** None.
