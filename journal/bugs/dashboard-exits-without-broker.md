# The demo's dashboard exited in a broker outage, and showed a negative age

**Found by** an independent test of the demo (a model).

**Symptom.** Its server exited once the broker was down for 60 s. A reading dated 40 s ahead gave an age of -37,964 ms.

**Cause.** A timeout in reading the end offsets or the consumer's position was fatal. The age was the clock minus the reading's own time.

**Fix.** The rate is unknown while the offsets are, and the reader continues. A reading counts as no newer than its alert's arrival.

**Test.** `InputRateTest` and `DispatchStateTest.datesAnAlertFromTheFutureAtItsArrival`.

**Cost.** None.
