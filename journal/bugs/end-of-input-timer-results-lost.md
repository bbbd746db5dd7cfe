# Results of a timer at the end of the input are lost

**Found by** an independent test of the operators (a model).

**Symptom.** Totals from a timer at `Long.MAX_VALUE` never left a temporal join, and the job finished without them.

**Cause.** Their log time was the value that stands for the end of the input, and the join releases only records below its time.

**Fix.** The log time of a derived record is below that value.

**Test.** `DerivedVersionsTest.passesOnTheResultsOfATimerAtTheEndOfTheInput`.

**Cost.** None.
