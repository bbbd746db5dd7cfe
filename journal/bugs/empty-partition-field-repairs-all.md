# A repair with `"partition":""` skips the backlog of every partition

- **Found by** an independent test of the HTTP API (a model).
- **Symptom.** The request got 200 and applied to all partitions.
- **Cause.** Jackson coerces an empty string to a null `Integer`, and null selects all partitions. It also truncates `0.9`, and ignores repeated fields and trailing text.
- **Fix.** Requests have a mapper without these coercions.
- **Failed attempt.** Refusing only empty strings still read `"null"`, which `jq -r` prints for a missing value, as null.
- **Test.** `JsonFormatTest`.
- **Cost.** `partition` and `parallelism` must be JSON numbers: `"3"` is refused.
