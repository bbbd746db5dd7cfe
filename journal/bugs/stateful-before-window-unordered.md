# A stateful function before a window gets unordered input

**Found by** an independent test of the operators (a model).

**Symptom.** Register differences behind a union gave bills of 1,200 instead of 600.

**Cause.** The demand for order ended at a window or an interval join.

**Fix.** Each stateful function from which a keyed sink can be reached gets a reorder buffer if its input needs one. Plans do not list it, so stored plans and their channel state stay valid.

**Test.** `DerivedVersionsTest.ordersTheInputOfAStatefulFunctionBeforeAWindow`.

**Cost.** Such a function's input waits for the frontier, usually until the next checkpoint.
