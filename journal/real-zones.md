# Alerts through the loss of a real zone

**Question.** Do alerts survive a zone on separate machines, at 2 million readings/s? One machine cannot answer that. There, a silent zone is a stopped process whose kernel still acknowledges packets and accepts connections,
no write is ever lost, there is no round trip between zones, and 32 cores carry three Kafka replicas only at a quarter of the rate. Fetches from a follower have only met fake brokers.

**Method, fixed before the first run.** The small shape in three zones, each with 3 brokers, 2 workers and a coordinator. The store and the load are in a fourth site, as a regional S3 bucket and the meters are outside the zones.
Three runs of Weir without a fault, one of the floor and one of Jet, each of 200 s. Two runs with faults: the zone of the alert worker and the leader is cut off 10 s into a storm for 30 s, and another zone loses its power 80 s later.
`benchmarks/deployment/local --zones 3` rehearsed it at 20,000 readings/s, with exact output.
