# `divert-record` did not divert a row that a policy or a trigger refused

- **Found by** an independent test of the connectors (a model).
- **How it showed.** The repair was applied, and each attempt failed with the same error.
- **Cause.** Only some SQLSTATE classes counted as a row's fault. A policy reports 42501, and a trigger any code.
- **Fix.** An error also counts if the server attributes it to the policy check or to `RAISE`, or if its class is a routine's or an application's. Transient codes are still retried.
- **Rejected.** Counting all of 42501 would divert every row after a revoked privilege.
- **Test.** `TableErrorTest.divertsARowThatAPolicyOrATriggerRefuses`; `divertsNoRowForARevokedPrivilege` guards the other side.
- **Cost.** None.
