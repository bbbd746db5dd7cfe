# Each region got the job's whole limit on store reads

- **Found by** an independent test of the state and the stores (a model).
- **How it showed.** A job with three regions and a limit of 10 MB/s read 28.5 MB in one second.
- **Cause.** The limit was divided among the workers of a deployment, which is one region.
- **Fix.** It is first divided equally among the regions. A worker counts them in the graph that its first task builds, before any state is read, so no format changes. A read is split into parts of 40 ms of the worker's share.
- **Failed attempt.** With the division alone, the job read 11.1 MB in one second: each region added one whole large read to its share.
- **Test.** `StoreReadLimitTest.dividesTheLimitAmongRegions` and `ThrottledStoreTest`.
- **Cost.** A region cannot use the share of another, so the large region of a job with two restores at half of the limit. Large reads under a small share take more requests.
