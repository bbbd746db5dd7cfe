# A `reduce` with another key reordered the results of a timer

- **Found by** independent testing of c5f77139, from an assumption in the manual.
- **Symptom.** A `flatMap` turned each timer's result into four steps, and the `reduce` behind it was keyed by the step too. The version function got another order for about 175 of 200 devices.
- **Cause.** A sorter ignored the result paths of records without an origin if a timer could precede it, since a timer's path did not compare with the others. Only the clocks of the `reduce` tasks ordered them.
- **Fix.** Such a path starts with a root: a marker, the operator's depth and the key's hash. Every sorter compares rooted paths, so each function emits in the order in which the next one sorts. Stored paths have no root, and sort first under the former rule. Comparing the keys at run time was rejected: it would stop the graphs that need only the order within each key of the `reduce`.
- **Test.** The two `keepsTheOrder…ThroughAReduceWithAnotherKey` cases of `ResultPathTest`.
- **Cost.** 24 more bytes in the path of such a result, and a path for each result of a sorted function's timer. Not timed.
