# LOSS-7: A start that is reported with its exit pins nothing

Found by an independent tester of containers (a model). A worker lost the managers just before the first start. After scaling to 0 and 1, the task ran
elsewhere without its records.

**Cause.** The location was written at the confirmed start, which the exit of a stopping task does not report.

**Fix,** from feature level 4. The claim is written when the worker may start the task. Only the failure of an assigned task that never had a process
withdraws it. Keeping `started` in the report would not do: managers infer the exit of a task that the worker has forgotten.

**Test.** `TestTaskWhoseStartIsNeverReportedPinsItsSlot`.

**Cost.** A first task that is stopped during its pull pins its slot to a worker without data.
