# Tied versions overtake each other behind a union

**Found by** an independent test of the operators (a model).

**Symptom.** 29 of 100 queries joined a partial total of a running sum over window results.

**Cause.** The results shared one position, so the last to arrive won. The union made two edges, whose relative order is arbitrary.

**Fix.** A task sends all its versions for one join on the first of those edges, so ties arrive in the order of their emission. The plan is unchanged, and the other edges carry only progress.

**Other attempts.** Numbering the results would have changed the stored form of versions.

**Test.** `DerivedVersionsTest.joinsTheLastOfTiedResultsBehindAUnion`.

**Cost.** The status counts those records on the first edge.
