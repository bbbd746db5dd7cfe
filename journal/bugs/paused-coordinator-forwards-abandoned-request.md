# A paused coordinator forwarded an abandoned request

- **Found by** an independent test of the core (a model).
- **Symptom.** `curl` posted to a paused leader and timed out. The new leader showed no effect, so the operator sent a replacement. When the old leader resumed, a second job started and repeated the output, or the old update overwrote the new one.
- **Cause.** The request waited in the socket, and the process, now a follower, forwarded it.
- **Fix.** After a pause of more than 1 s, a coordinator answers a POST with 503 instead of forwarding it. That covers the requests in progress and those that it reads in the next 5 s.
- **Rejected.** The JDK's server does not show that a client has closed its connection. A redirect would break clients that do not follow it.
- **Limit.** A request carries no time, so a delay in the network or in a proxy cannot be detected.
- **Test.** `ApiServerTest.forwardsNoChangeThatMayHaveWaitedDuringAPause`.
- **Cost.** A follower forwards no change for 5 s after a pause. The commands address the leader, and are not affected.
