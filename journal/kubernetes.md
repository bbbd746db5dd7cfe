# Kubernetes, drains and autoscaling

Weir assumed machines: a node's address was its socket's, a worker ended 2.5 s after SIGTERM, and a job's parallelism changed only by a command.
A pod breaks each of these. No container runtime was available, so the chart ran against a real control plane with processes for pods (`KubernetesTest`).
The choices below come from reading the code and Kubernetes' documentation, not from measurements.

## Addresses

| option for the coordinators | problem |
| --- | --- |
| a headless Service's records | They change with the pod. The JVM caches a name for 30 s, and the cluster's DNS caches too, so a rolling update would wait that long for each replica. |
| **one ClusterIP Service each** | The address never changes. It costs three Services. |

Names can still change elsewhere, so nodes now cache them for 1 s. That exposed a fault: `TcpTransport` resolved names on the network thread, which also sends the heartbeats.
A lost zone can take a name server with it, and one lookup's timeout of 5 s exceeds the 3 s after which a worker counts as lost. `HostResolver` waits 10 ms for a lookup, and otherwise uses the last address.

Workers advertise their IP address and no name. A stale name would refuse connections, which peers take as proof that a process has ended.

A pod's host label is its node's name, so that a standby is on another machine and write groups form. Pods share no `/dev/shm`, hence `--no-shm`.

## Workers as a Deployment

A StatefulSet would keep the ids, but it cannot start a pod before it stops one, and it does not replace the pod of an unreachable node. A Deployment's price is that a killed pod stays listed for an hour,
and that each id leaves up to three objects in the store, and an entry in each coordinator's tables.

| option for those objects | problem |
| --- | --- |
| a worker deletes its own at its end | A killed pod does not. |
| the leader deletes those of silent workers | A worker that was only cut off would be ignored for ever by a coordinator that has yet to verify it. |
| **the same, and each node restores its announcement** | One request per node and minute. `NodeCollector` deletes after 60 to 90 minutes. |

The zone comes from the pod's label. One workload per zone would work on older versions, but three StatefulSets update at the same time and lose the majority.

## The drain at SIGTERM

| option | result |
| --- | --- |
| the worker reports itself as drained in its heartbeat | The last worker would exclude itself, and its job could not restart. |
| a `preStop` hook with `worker drain` | It needs a second JVM within the memory limit, and serves only Kubernetes. |
| a shutdown hook | It also runs after a job's `System.exit`, and beside the JDK's hook that closes the log. |
| **a signal handler that calls the drain endpoint** | The leader refuses it while no other worker can take the tasks, so the worker keeps working and asks again. |

It is off without `--drain-timeout`, since workers that stop together would each wait for the others until the timeout.

A follower's `/ready` only said that it reached the leader. An update could then stop the next replica before the leader had reached this one. It now requires that the replica has caught up.

## The needed worker count

CPU utilization is the stock signal, and it fails in two cases: during an outage of the store or a sink the workers idle, and an autoscaler removes those that the catch-up needs; and a saturated cluster shows 100% whatever it lacks.
`weir_workers_needed` divides the busy threads and the missing cores by half of a worker's threads, and does not fall below the present count while a job is interrupted. It is not smoothed, since the autoscaler's stabilization windows do that.

## Parallelism

`ParallelismPolicy` repeats `job rescale --parallelism 0`, which is a prepared move. A fixed high parallelism would need no rescale, but each task adds to every checkpoint's cost.
A rescale rolls back all regions, so it waits until the thread count has been constant for 30 s. It waits 5 minutes before a decrease: after the loss of a zone, a rescale would load all state a second time.
A worker that ran for 50 s in every 6 minutes caused two rescales per cycle, so an increase now waits for the placement's doubling delay for returning workers.
It drops the last request's overrides, such as `--allow-dropped-state`, as a user's update does.
