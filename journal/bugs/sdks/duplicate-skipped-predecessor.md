# Java and TypeScript confirmed a call without checking its predecessor

Found by an independent tester (a model).

**Symptom.** A call with `after` succeeded although that task did not exist, if another call for the same task was pending.

**Cause.** The client confirms a waiting call from the success of another with the same payload, or from a lookup. Neither checks `after`.

**Fix.** A call with `after` is confirmed only by a request with the same `after`.

**Cost.** One more request for such a call.

**Test.** `ProducerTest.sendsDuplicateCallThatNamesAnotherPredecessor`, and the same in `producer.test.js`.
