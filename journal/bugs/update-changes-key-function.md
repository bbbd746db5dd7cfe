# An update with another key function took over other keys' state

- **Found by** independent testing of c5f77139, from an assumption in the manual.
- **Symptom.** After a change from `keyBy(Order::customer)` to `keyBy(Order::shop)`, shop 1 continued the total of customer 1.
- **Cause.** A plan had only the key's type.
- **Fix.** A plan stores the hashes of the keys of 32 generated records, and the components that they depend on. A different key for an equal record refuses the update. The stored JAR supplies them for a job of an earlier release. Agreement proves nothing, so [a narrower assumption](../update-evidence.md#what-stays-undetectable) stays.
- **Rejected.** A method's name or bytecode differs after a harmless refactoring, and is equal for `id % parameter`. [Real records](key-samples-miss-or-harm.md#real-records) are not always available, so they only add to the generated ones. The price of those: a function that differs only for values that the input never had needs the option.
- **Small integers.** With an `int` of nine digits as its scale, the text of a `BigDecimal` key exhausted the heap of the planning worker. So [the numbers ascend](key-samples-miss-or-harm.md).
- **Lookup keys** of a temporal join are not compared, since only the versions are stored by key.
- **Test.** `FunctionUpdateTest` tries each pair of twelve key functions on four kinds of operator.
- **Cost.** Planning calls a key function 32 times for each scalar component, and 64 times more. With half as many calls, a warm test driver with 1,000 records took 66, 72 and 84 ms of CPU, against 57, 57 and 47 ms at c5f77139, on a shared machine.
