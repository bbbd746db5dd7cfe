# The standby test outlasted its input

- **Found by** the test suite on a saturated machine.
- **Symptom.** `FaultTest.ignoresAnAlertWorkerThatWakesAfterItsStandbyHasPublished` failed with "the standby publishes nothing", although the standby ran.
- **Cause.** The load lasts 40 s, and the commands before the pause can take longer. No alert was left to publish.
- **Fix.** The test starts a further load if the input has ended before the pause, or before the standby has published. Its assertions and timeouts are the same, and the output of all loads is verified.
- **Test.** With a delay of 50 s before the pause, the former test failed with that message, and this one passed.
- **Cost.** None unless the input ends.
