# An incomplete last line counts as a backlog

- **Found by:** independent testing of 73dafea8.
- **Symptom:** a followed file that ended with an incomplete line made the job's output delay unknown, or grow without limit, although its output was 0.2 s old.
- **Cause:** the partition's lag counted those bytes.
- **Fix:** a partition without an unread row has a lag of 0.
- **Test:** `GrowingInputTest.countsNoIncompleteLineAsAnUnreadRecord`.
