# A changed `@DefaultFor` was accepted with a changed type or a map

- **Found by** an independent test of the connectors (a model).
- **Symptom.** After an update without an option, a stored value had `limit=99` instead of `limit=10`.
- **Cause.** [The default's digest](removed-default-annotation.md) covered its encoded bytes, so it was compared only for equal schemas, and omitted sets and maps.
- **Fix.** `ValueDigests` digests the value: constants and components by name, integers of either width alike, and sets and maps sorted. A record is compared in the components that the earlier default had. No release has stored the former digests.
- **Test.** `StateUpdateTest.comparesADefaultByValueWhateverItsType`
- **Cost.** Removing a component from a default's own record counts as a change.
