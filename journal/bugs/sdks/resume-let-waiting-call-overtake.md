# In Python and Go, a resume let a refund overtake its charge

Found by an independent tester (a model).

**Symptom.** A charge failed, and the application resumed the key and enqueued a corrected one. The refund, which had been called before the resume, was committed first, in 30 of 30 keys.

**Cause.** A waiting call was checked only at its turn, after lookups. The resume had removed the failed charge by then.

**Fix.** The resume marks each call behind a failure, which then fails and is given up. See [the scope of a resume](../../resume-scope.md). In Go, one mutex now guards the calls and the failures, so that a resume sees both at one instant.
Reading showed a second way in Python's blocking client: a resume in a future's callback ran before the calls that were still on their way to the event loop. It now starts those first.

**Cost.** None measured.

**Test.** `SdkCallOrderModelTest`, `test_resume_fails_the_calls_behind_the_failed_one`, `TestResumeFailsCallsBehindFailedOne`.
