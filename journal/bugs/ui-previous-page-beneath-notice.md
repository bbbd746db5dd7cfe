# The UI showed the previous page beneath the notice of an outage

- **Found by** a test of the web UI (a model).
- **Symptom.** Without a majority of coordinators, a link changed the URL, and the previous page's content stayed.
- **Cause.** The content was removed only when the new request failed or had taken 2 s. A response just before the `hashchange` event was also recorded under the new URL, which kept its content for the whole outage.
- **Fix.** A navigation removes the content at once while a notice is shown, and a response is recorded under the URL of its request.
- **Test.** `BrowserTest.removesThePreviousPageAtANavigationDuringAnOutage`. The race with the event was found by reading, and has no test.
- **Cost.** None.
