# A retry hid the unknown outcome of a request

- **Found by** a review of the API client (a model), and confirmed in a unit test.
- **Symptom.** The leader lost its majority during a request that the commands repeat, such as a cancellation or a drain. The error was only "no coordinator leads", as for a request that was never sent, although it could take effect.
- **Cause.** `ApiClient` reported only the last attempt's failure.
- **Fix.** After any attempt with an unknown outcome, the error says that the request may or may not have taken effect.
- **Test.** `ApiServerTest.reportsAnUnknownOutcomeIfTheRetryOfAChangeFindsNoLeader`.
- **Cost.** None.
