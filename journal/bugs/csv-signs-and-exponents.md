# CSV names lost their signs, and a rounded integer passed

- **Found by** a review of the file connector (a model).
- **How it showed.** The components `A+` and `A-` both read the file's only such column, the enum value `A-` was read as `A`, and a spreadsheet's `1E+11` as an exact integer.
- **Cause.** Names were compared without any punctuation. The rule against rounded integers required a fraction, which a spreadsheet omits if it is zero.
- **Fix.** An exactly spelled name wins, names with different signs do not match, and a cell that fits two components is refused. An integer with an exponent of `+11` or more is malformed.
- **Test.** `AmbiguousCsvTest.tellsColumnsApartByTheirSigns` and `rejectsAConstantWithASignAndARoundedInteger`.
- **Cost.** An exact `1e+12` is a reject too.
