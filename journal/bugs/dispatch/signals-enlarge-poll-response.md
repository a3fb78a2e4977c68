# Signals made a poll's response exceed its limit

Found by an independent tester (a model).

**Symptom.** Large signals reached steps that were already ready. A poll's response then had up to six times its limit, and a gRPC client lost those leases until they expired.

**Cause.** A poll is filled by the sizes in the entries of the ready index. A signal replaced a task's entries only if they held a copy of its record, in memory and in the store.

**Fix.** A signal always replaces the entries of a ready task.

**Cost.** Each change of a ready task that has signals rewrites one or two entries.

**Test.** `PollSizeTest.countsSignalsThatReachReadyStepsTowardTheSizeLimit`, with and without a restart.
