# A record of 127 `long` components failed at run time

- **Found by** a review of the codecs (a model).
- **How it showed.** Its codec could not be built.
- **Cause.** Its constructor takes all 255 parameter slots of the JVM, and a method handle needs some for itself.
- **Fix.** `WideRecordReader` calls such a constructor by reflection.
- **Test.** `WideRecordTest`.
- **Cost.** None for other records.
