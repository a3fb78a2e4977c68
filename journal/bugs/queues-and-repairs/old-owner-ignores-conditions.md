# An owner of 0.4.0 ignored a repair's conditions

**Found by** an independent tester (a model) of [the fix of repairs](retry-changes-unselected-tasks.md).

**How it showed.** During a rolling upgrade, repairs succeeded and cancelled tasks that their selection or conditions excluded, in 9 of 24 queues.

**Cause.** The conditions are new fields, which the old owner skips.

**Fix.** A gateway recognizes such an owner by its first frame, and answers `UNAVAILABLE` instead of sending the repair.

**Cost.** These repairs are unavailable for a queue until its owners are upgraded.

**Test.** `OldOwnerTest`.
