# In Java and TypeScript, a resume left the refund in first position

Found by an independent tester (a model).

**Symptom.** After a resume, the corrected charge was refused with the advice to repeat the refund, which then preceded it. It took a race with the lookups, or an outage before the first one.

**Cause.** The resume removed only positions that were known to be of its group, or that had been rejected because of its queue. A call that fails while the groups are unknown is neither.

**Fix.** The resume stays pending at such a position until the groups are known. See [the scope of a resume](../../resume-scope.md).

**Cost.** Up to one lookup per queue after a resume.

**Test.** `SdkCallOrderModelTest`, `ProducerTest.appliesResumeToAnotherQueueOnlyIfItsGroupTurnsOutTheSame` and `resumeOfMissingQueueGivesUpTheCallsBehindItsTask`.
