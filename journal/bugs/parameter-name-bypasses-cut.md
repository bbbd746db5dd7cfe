# A parameter with the name of a secret changed without a cut

- **Found by** an independent test of the core (a model).
- **Symptom.** After an update of `max-tokens`, 15,000 of 20,000 records had the old value in one region and the new value in another.
- **Cause.** The code digest covered the masked parameters.
- **Fix.** It covers the values, except Kafka's `ssl.*` and `sasl.*` settings and the passwords in a JDBC URL. Savepoints and finished partitions store the digest, so the new one has a prefix, and a stored one without it is compared in the old way.
- **Test.** `CodeDigestsTest`, `RegionUpdateTest.needsACutForAParameterWithTheNameOfASecret`
- **Cost.** A change of any other secret now needs a cut, or `--allow-unequal-offsets`.
