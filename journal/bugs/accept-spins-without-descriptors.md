# A node without file descriptors spun in its network thread

- **Found by** an independent test, by reading (a model).
- **Symptom.** While connections waited, the thread used a whole core and logged each failed accept.
- **Cause.** The listener stays ready after a failed accept.
- **Fix.** It is not selected again before the next tick.
- **Test.** `DescriptorLimitTest`.
- **Cost.** A failed accept delays other connections by up to one tick.
