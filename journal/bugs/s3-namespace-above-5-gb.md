# A namespace above 5 GB in one task could not be stored on S3

- **Found by** a review of the manual's limits (a model).
- **How it showed.** Its run is one object, which the store refused, so the flush was repeated forever.
- **Cause.** The store applied S3's limit for one request to uploads in parts too, and copied each object with one request.
- **Fix.** The limit is S3's 5 TB. Parts have at most 32 MiB unless that needs more than 10,000, and a larger object than 5 GB is copied by reading and uploading it.
- **Test.** `S3FaultTest.writesAndCopiesAVeryLargeObjectInParts`, which stops at the first request.
- **Cost.** Such a copy passes through the node, and needs temporary space for the object.
