# A consumer that moved across a temporal join missed or repeated its waiting records

- **Found by** an independent test of the core (a model).
- **Symptom.** An update connected a join's second consumer to the join's source. It received 179 of 200 records, and 221 after the reverse change.
- **Cause.** The join's waiting records follow the edges of the new graph, and no rule compared a consumer's paths.
- **Fix.** Such an update needs `--allow-dropped-state`.
- **Open.** A sink can still move across a broadcast join: a stored plan has only its edges, which start at the same vertex on both sides. No fix was attempted. Functions that hold records for their order are not checked, and were not tested.
- **Test.** `JoinPathUpdateTest`.
- **Cost.** The option is needed even if no record waits.
