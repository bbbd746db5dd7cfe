# Rolling upgrades

An upgrade of Weir stopped all nodes, which delayed alerts by 66 s, and had no way back except a savepoint. Nodes refused any other wire version, and a new coordinator rewrote the stored records at once.

## Messages and records

| option | result |
| --- | --- |
| Tagged fields, as in Protobuf. | An old node skips unknown fields, so it also drops them when it rewrites a record, silently. Every message grows, and the derived codecs would need a second form. |
| Peers exchange their schemas in the handshake. | The stored records still need a writer of the old version. A deployment is encoded once and relayed by workers, and would need one form for each peer. |
| A wire version for each link, and a stored version for the cluster. | The same problem with relays, and two numbers with separate rules. |
| **One format version for the cluster. The newer release writes the older one through frozen schemas.** | Chosen. An old node never meets anything new, so it needs no foresight. The price: a new message or component is unused until the upgrade is finalized. |

- **Lagging is safe.** Each message and record states its version, and the active one only rises. A node learns of it at its start, from its periodic check of the store, or from any authenticated message. A handshake proves nothing, and neither does a stored record, which may be another cluster's savepoint.
- **The version is a process-wide value.** Passing it to the encoders would have touched every writer, for a value that is the same in all of them. The simulator therefore has mixed releases but one codec, and only the tests on processes cover the codecs.
- **A stored record never loses a value.** The writer refuses an added component that is not at its default. A message omits it, since most additions are measurements.
- **The store holds the version, not the Raft log.** A node needs it before it writes its registration, and the log can be lost. One object for each version means that no delayed write can lower it.
- **The check before finalizing is a courtesy.** An old node that it misses cannot read the new messages and records, and ends. No result depends on the check. `RollingUpgradeTest` lets a finalization take effect after a majority of the coordinators has returned to the old release: those nodes end, and the job continues exactly once they run the new one.

## Placement

| option | result |
| --- | --- |
| The operator drains the old workers. | With one drained worker after another, the regions first crowd on the remaining old ones. |
| Each region chooses its release. | The placer, the standbys, the controller and the planning would each need the rule. |
| The release with the most threads. | With equal sets, one killed worker sends every region back, without preparation. |
| **`WorkerTable` offers only one release: the leader's at equal threads, or at half once it runs tasks.** | Chosen. Everything that places tasks already asks it. The rule has no state, so every leader reaches the same result, and the way back needs no command. |

Two things were wrong at first. Standbys came from the offered workers, so a region that was about to move had none; they now come from the region's own release.
And a region that had just failed over to its standby moved at once, cold, because an attempt without a checkpoint has nothing to prepare. It now runs for 5 s first.

## The order of the regions

The small regions first moved first: the wide ones avoid their workers, and so needed only one move. But the alerts then started on workers that had never run the job, and the preparation's dry run did not make up for that.
They now follow 15 s after the wide regions, which costs those a second prepared move.

These are the largest alert delays in ms of `benchmarks/scenario rolling-upgrade --phase-wait 0`, at 500,000 readings/s on an idle machine with 32 cores. Each row is one run, with exact output.

| order | new coordinators | new workers | killed alert worker | way back | upgrade again | finalization | rollbacks |
| --- | --- | --- | --- | --- | --- | --- | --- |
| small regions first | 750 | **1,020** | 481 | 781 | 744 | 144 | 8 |
| small regions last | 762 | 513 | 519 | 825 | 884 | 154 | 11 |

What remains is the restart of the coordinators: 670 to 880 ms at most restarts in the two later steps, where a killed leader alone costs about 370 ms. A leader does not hand over before it stops, and its successor may have started seconds before. Neither cause was measured by itself.
Neither was a large state, whose preparation can outlast its limit of 30 s.
