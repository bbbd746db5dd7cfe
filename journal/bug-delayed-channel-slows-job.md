# A delayed channel slows another edge

- **Found by** `FlowControlTest`, once it required half of the throughput.
- **How it showed.** In one run on an overloaded machine, the healthy edge carried 40,185 records/s instead of 4,310,322. The output was exact.
- **Open.** The cause has not been examined.
- **Test.** The expected failure `FlowControlTest.keepsThroughputBesideADelayedChannel`. Any other violated condition fails it.
