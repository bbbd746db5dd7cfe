# The next limits

**Questions.**

1. Why does `benchmarks/scale` delay an alert by over 3 s? Its 1,000 workers need 32 cores and 64 GiB that nothing else uses, so one such machine answers this.
2. Does the grid job stay exact at the full size with a slow machine, a lagging partition, a kill during a close, and a rescale under overload? And when a slow worker backpressures the sources, and another is then killed?
   One machine carries neither 400 workers nor 2 million readings/s on three Kafka replicas.
