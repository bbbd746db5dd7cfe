# A slow store prevents any election

- **Found by** independent testing of c5f77139.
- **Symptom.** With writes of 1.1 s, 64 elections failed in 90 s.
- **Cause.** The candidate and then the voter write each new term to the store, within timeouts that do not grow.
- **Open.** No fix has been tried.
- **Test.** `RatisLogTest.electsALeaderWithASlowStore`, an expected failure.
