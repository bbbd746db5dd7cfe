# The identity of a Kafka cluster

**Problem.** One of a job's two bootstrap addresses passed to a larger cluster with the same topic names. Every metadata query asks all known addresses and merges their brokers, so the larger cluster won the vote.
Attempts failed for 30 s with the advice to reset the position, and the sink created its progress topic and 10 transactional ids in the other cluster.

There are two questions: where the id is checked, and where the expected id comes from.

## Where it is checked

| option | result |
| --- | --- |
| Drop metadata responses with another id | Covers the bootstrap addresses only. A fetch, a write or a commit names no cluster, so a leader's address that passes on is used until the next metadata, and a topic of the same name accepts the write. |
| The cluster id in `ApiVersions` (KIP-1242) | Costs no round trip, but a broker before Kafka 4.4 ignores the field. |
| A metadata request as the first of each connection (kept) | One round trip per connection, with every broker version. `ConnectionSet` sends nothing else before the response, and never lets the library reconnect by itself. |

Kafka's `Admin` client corrected progress topics on connections of its own, so `TopicAdministration` replaced it.
A pool tries an address of another cluster once per second. Without that pause, each source task would connect to it 50 times per second.

## Where the expected id comes from

| option | result |
| --- | --- |
| The first response that a task gets | Each task builds its own settings in each attempt. After a restart with one foreign address, the faster cluster would win. |
| One id per process and address | A developer who recreates a local Kafka could submit no job until the workers restart, and a restarted worker knows nothing. |
| In source positions and sink progress | The progress is in the cluster that is in doubt, and the transport and the checkpoint log have neither. |
| Add `kafka.cluster.id` to the job's parameters at submission | A job that copies its parameters and replaces `bootstrap-servers`, for a second cluster, would inherit the first one's id. It would also change the code digest. |
| A parameter `weir.server-id.<bootstrap-servers>`, set at planning (kept) | Every client is built from the parameters, also on the coordinators. The address in the name makes copies and updates to other servers safe. |

Weir cannot tell a migration behind one DNS name from an accident, so the user declares it with `kafka.cluster.id`.
A job that built its settings from a map of its own never saw that parameter, so the runtime now passes the stored ids to each connector of the graph (`StoredServerIdTest`).
Only a job of 0.3.0 or earlier before its first update, or one whose brokers did not answer the planning, has no stored id. Such settings take the one on which the bootstrap servers agree within a second. That costs one more round trip per task, and does not notice that all of them have passed on between two attempts.

With the check, the same fault left the output at most 0.1 s old, with no stall and no topic or transactional id in the other cluster (one run).

An address of another cluster may also refuse the credentials. Requests that any broker can answer then go to the next one. A request to that very broker fails the attempt, as any authentication error does.
