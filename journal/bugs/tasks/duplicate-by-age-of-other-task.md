# A new task was confirmed as a duplicate by the age of another task

Found by an independent tester (a model), in the first version of [request ages](../../request-age.md). One call repeated a failed payout, and reused the task key of a charge whose retention had ended since.
The charge was confirmed, and never ran. The Python and Go SDKs of 0.5.0 combine ordering keys, so there any older call had that effect.

**Cause.** A request stated the age of its oldest task, and the owner judged the retention of every task by it. The design had assumed that an age which is too high is harmless.

**Fix.** A task has the field `age_millis`, which the SDKs set in every batch that states an age. Without it, the first try of a task among several lies anywhere between the request's first try and this one.
The owner evaluates both bounds, and refuses the task's ordering key if they disagree. The time of an upload is common to all tasks, so it is now a field of its own instead of a part of the stated age.

**Rejected.** Splitting a request by age would break the atomicity of a call. Judging a task of unknown age as new would run a real repeat twice.

**Cost.** A batch that is older than 100 ms takes about 5 more bytes per task. An SDK of 0.5.0 can be refused for up to 5 minutes after a retention's end. Throughput was not measured.

**Tests.** `RequestAgeTest.eachTaskOfABatchIsJudgedByItsOwnAge`, `ageOfAnotherTaskMakesNoDuplicate` and `uploadCountsForEveryTaskOfABatch`, and in each SDK the test that each task of a repeated batch states its own age.
