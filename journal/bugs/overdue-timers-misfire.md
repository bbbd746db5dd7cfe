# Timers behind the watermark fired out of order, and after their deletion

**Found by** an independent test of the core (a model).

**Symptom.** A function registered timers that the watermark had passed. Where a checkpoint preceded their firing, about 400 of 200,000 keys got them in any order, including a deleted one.

**Cause.** A namespace is read-only while it is polled. `NearTimers` therefore stored all timers up to the latest polled time in the namespace after it, which is polled in hash order.
Deletions and the duplicate check then searched another namespace.

**Fix.** A timer is always stored under its own timestamp, in a second table if that namespace is being polled.
From 512 distinct timestamps, the wheel's time is lowered, so that its buckets take further overdue timers and the namespace count stays bounded.
A restore of format version 1 or 2 sorts the two namespaces that can hold earlier timers.

**Test.** `TimerQueueTest` compares the queue with a sorted set across snapshots and restores.

**Cost.** One more table in the stored format, and one more lookup for each deletion. Not measured.
