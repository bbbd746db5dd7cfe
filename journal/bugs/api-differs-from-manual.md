# The HTTP API differed from its manual

- **Found by** an independent test of the operator's tools (a model).
- **How it showed.** An update with another `name` answered 200 and ignored the name. A follower that got `Weir-Leader-Only` said that no coordinator leads.
- **Cause.** Updates share their body with submissions, and the follower shared its error with a failed election.
- **Fix.** The update is refused, and the follower names the header. The manual also states that some refusals follow a rollback: only the tasks can test a repair against their state.
- **Tests.** `ApiServerTest.refusesAnUpdateWithAnotherName` and `namesTheHeaderThatKeepsAFollowerFromForwarding`.
- **Cost.** None.
