# An isolated broker stopped a sink

**Found by** an independent test of the Kafka connector (a model).

**Symptom.** After `job resume`, the sink published nothing, and reported a hanging transaction that did not exist.

**Cause.** Each retry took the progress partition's leader from the fenced broker, and judged that broker's frozen producer state.

**Fix.** Leaders, coordinators and topic settings come from the broker with the [newest metadata](isolated-broker-bounded-read.md).

**Test.** `StaleBrokerTest.routesASinkToTheCurrentLeader`.

**Cost.** None beyond that fix.
