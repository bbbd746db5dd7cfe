# A rescaling stopped a healthy region for 60 s

- **Found by** an independent test of the core (a model).
- **Symptom.** One task of `main` was slow. After `job rescale`, the alert delay rose from 0.6 s to 60 s, and the command was refused.
- **Cause.** All regions halted at once, and each was fenced as soon as it had halted.
- **Fix.** An update fences no region before all are ready. A region that has waited 3 s continues, and halts again once the others have. A search for a cut starts anew at that point.
- **Test.** `RegionHaltTest.keepsARegionPublishingWhileAnUpdateWaitsForAnother` and `releasesARegionAgainIfAnotherBecomesSlowAgain`.
- **Cost.** Such an update takes one more checkpoint. Each further wait may last twice as long as the slow region last took, since two slow ones could otherwise release each other for ever.
