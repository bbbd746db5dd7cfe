# Widening a component of a computed key is refused

- **Found by** independent testing of [the ascending samples](key-samples-miss-or-harm.md). **Open.**
- **Symptom.** The key is `region * 1000 + shop`. An update that widens `region` to `long` is refused as another key function, although all real keys stay. Release 0.4.0 accepted it.
- **Cause.** Large samples overflow the former `int` arithmetic, so the two functions do differ.
- **Rejected.** Comparing only the small samples after a widening. A component is widened when its values grow large, which is when real keys overflow too, and their state would be lost silently. The refusal names `--allow-partial-results=ID:key`, which loses nothing if no key has overflowed.
- **Real records** [do not lift it](key-samples-miss-or-harm.md#real-records). The first ones of a log are the least likely to have overflowed, so their agreement would accept exactly that loss.
- **Test.** `FunctionUpdateTest.acceptsAWidenedComponentOfAComputedKey` is an expected failure.
