# A stalled JAR upload blocks all submissions

- **Found by** independent testing of 45eed0cf.
- **Symptom.** A client stopped after 100 kB of a JAR of 110 MB. The submission of a small JAR then took 121 s, and 2 s in release 0.4.0.
- **Cause.** An upload reserved its declared length at its start, or the whole budget if it declared none, until the server's request timeout.
- **Fix.** Only received bytes count, and one upload may exceed the budget. The submission then took 1 s.
- **Test.** `UploadBudgetTest.admitsAnUploadWithinTheBudgetBesideAStalledOne`.
- **Cost.** Uploads can hold 48 MiB and one JAR on a default coordinator, where they held 96 MiB or one JAR. A client that stalls after 48 MiB still delays another JAR above that size, for up to 120 s.
