# The status hid that one region had refused a repair

- **Found by** a review of the repairs (a model), and confirmed in the simulator.
- **Symptom.** A stopped job got a `skip-record`, which was `PENDING`. After the resumption one region dropped the record, and the other had already published it. The status listed the repair as `APPLIED`, without a reason.
- **Cause.** The status chose one region's entry, while the command merged all.
- **Fix.** Both use `RepairResult.mergeWith`, which keeps the reason of a refusal. Different repairs with one id are listed separately.
- **Test.** `SharedSourceRepairTest.showsTheRefusalOfOneCopyAfterAResumption`.
- **Cost.** None.
