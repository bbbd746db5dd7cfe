# A further CSV header in another spelling went unnoticed

- **Found by** an independent test of the connectors (a model).
- **How it showed.** A concatenated export had `Export kWh` for `export_kwh`, in another position, and its rows were read with swapped values. With only string columns, `Meter,Feeder` after `meter,feeder` became a record.
- **Cause.** The quick test for [a further header](csv-concatenated-column-order.md) ignored only the letter case, while the first header is matched without punctuation too.
- **Fix.** Both compare normalized names. Each cell is compared with one required column, or with all columns if none is required. A further header with the same positions is treated like an identical one.
- **Test.** `AmbiguousCsvTest.failsAtAFurtherHeaderWithOtherPositions` and `rejectsARepeatedHeaderInAnotherSpelling`.
- **Cost.** A cell that starts with a non-ASCII character is normalized.
