# Two enum constants were written with one name

- **Found by** an independent test of the connectors (a model).
- **Symptom.** `mW` and `MW` both reached PostgreSQL as `mw`.
- **Cause.** `SNAKE_CASE` writes constants in lower case, and only the JSON decoder checked that they stay distinct.
- **Fix.** The encoder and the decoder share that check, so such a job is refused.
- **Test.** `JsonEncoderTest.refusesEnumConstantsWithTheSameName`.
- **Cost.** A job with such an enum must rename a constant.
