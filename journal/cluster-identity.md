# Cluster identity

## Problem

Nodes trusted whatever they found at `--store`. A worker whose mount had gone wrote checkpoints to its own disk, and they were committed.
A second cluster adopted the first one's jobs. Ratis ignores a changed `--coordinators`, so one replica that became three had two leaders.

The hard part is that a second cluster and a cluster whose coordinators have all lost their disks look alike, and the second must recover by itself.

## What identifies a coordinator

| option | verdict |
| --- | --- |
| an id on each coordinator's disk, as in Kafka | Refuses the recovery from empty disks. |
| a `--cluster-id` option | Every existing configuration would break, and a copied configuration copies the id. |
| the secret | It can be replaced, and two clusters may share one. |
| a lease in the store | Admits a second cluster while the first is down, and costs a PUT per second. |
| **the secret and the address, which only a member may change** | Chosen. |

A member is a coordinator whose data directory has the store's identity, or one of whose peers runs. A copied data directory passes that test,
so a change also writes a challenge to the store and waits 4 s. A running holder answers it. A holder that was paused ends when it sees the new registration.
Each replica registers only its own address, since nodes may reach a peer under different names.

Workers keep no identity. Nodes authenticate with a secret that is derived from the store's identity, so those on different stores cannot connect.

## When nodes verify it

A directory can be unmounted on one node at any time, so its identity is read before and after each write. On S3 that would triple the round trips of
a checkpoint, and a bucket does not vanish for one node alone. There, writes rely on the last check, which is at most 10 s old. Deletions, listings and
reads of absent objects always check.

A copy of the store has the same identity. [The review](boundary-review.md#a-copy-of-the-store) describes how a node on it is detected.

## A deposed leader

A paused leader believes that it leads until Ratis's next timeout. An empty log entry per query would prove leadership, but costs an `fsync` on each replica, and
a witness write in an idle cluster. The leader instead asks its peers for their witnessed term, which they record before they vote: one round trip, and no disk.
