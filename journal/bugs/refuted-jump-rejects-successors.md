# A jump that is later refuted makes its successors late

**Found by** an independent test of event time (a model).

**Symptom.** Meters reported every 15 minutes. One reading was dated 2 minutes ahead, and the 3 correct ones after it were rejected as late. With `ofLogTime()` they entered its window.

**Cause.** A source that holds no records gave each jump the highest time of the undecided run as its log time, if that was within the jump limit.

**Fix.** A jump that contradicts that time keeps its own.

**Test.** `CorrectInputTest.countsTheSuccessorsOfAMisdatedRecordInTheirOwnWindows`.

**Cost.** A late record among the undecided jumps is accepted. It is ahead of the watermark.
