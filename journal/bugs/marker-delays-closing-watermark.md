# A marker delayed the watermark that closes a window

**Found by** a review of the code at c5f77139.

**Symptom.** On a wide job, the watermark that closes a window left its source 150 to 1,150 ms late, although the manual says "at once".

**Cause.** `EdgeRule` limits the flushes for closes, since a replay passes a close in every slice. Each marker restarted that limit, of twice the shortest interval, also if it preceded the close.
No window had fired, so no task requested the marker that the rule waited for. A checkpoint was requested 300 ms before each close.

**Fix.** Only a marker or a flush that carries a new close restarts the limit.

**Test.** `EdgeRuleTest.flushesACloseAtOnceAfterAMarker`, whose five cases fail without the fix. `leavesTheClosesOfAReplayToItsMarkers` covers the replay.

**Cost.** One more flush for each close that no marker carries.
