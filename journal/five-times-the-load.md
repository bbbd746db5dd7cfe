# Five times the load

**Question.** Does the grid job keep its alert delay and its cores per reading at 10 million readings/s from 40 million meters, with three Kafka replicas?
One machine cannot answer that: at 2 million readings/s, the brokers, the load and the engine of the small shape already occupy 30 cores. The alert region also spans several workers only at this rate.

**Method, fixed before the first run.** Three zones, each with 5 brokers, 5 workers and a coordinator, and the store and the load in a fourth site. Each run lasts 200 s, with three closes.
One run at 2 million readings/s gives the cores per reading on the same machines. One run of Weir and one of the floor follow at 10 million. The bottleneck that they show is fixed, and Weir then runs three times, as far as the machines are available.
`benchmarks/deployment/local` rehearsed the options at 20,000 readings/s.
