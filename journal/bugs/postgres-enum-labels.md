# An enum column that takes no constant passed the submission

- **Found by** an independent test of the connectors (a model).
- **Symptom.** A column had the labels `MILLIWATT` and `MEGAWATT`, like the Java enum. The job was accepted, and stopped at its first row.
- **Cause.** The sink writes constants in lower case, which the manual did not say, and `TableCheck` exempted enum columns.
- **Fix.** A submission is refused if no constant is a label. The error lists both.
- **Test.** `ScalarValueTest.refusesAnEnumTypeWithoutTheLabelOfAnyConstant`.
- **Cost.** One more query for each enum component at a submission.
