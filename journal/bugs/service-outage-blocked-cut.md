# A job with regions could not be updated while its service was down

**Found by** independent testing of c5f77139.

**Symptom.** `main` had a `mapAsync` whose service was down, and a second region read the same source. The update that named another service was refused after 60 s.

**Cause.** The cut waits until the regions are within 3 s of each other. The calls took input beyond their capacity only during the alignment, which follows that.

**Fix.** While a required cut waits for a region, the leader's directives say so. The region's `mapAsync` tasks then move their input to their pending inputs, up to `weir.max-waiting-bytes` each. That ends with the request, or after 3 s without a leader. The other regions keep running meanwhile.

**Test.** `AsyncMapSimulationTest.reachesACutWithAnotherRegionWhileTheServiceIsDown`.

**Cost.** The records that the region lagged by are stored in its state until their calls succeed, also after a refusal. The directive has a new component, so the fix applies from format version 5.
