# The SDKs confirmed an enqueue from an outdated lookup

Found by an independent tester (a model).

**Symptom.** `charge` had an unknown outcome, and the key's next call found it committed. After a restore, or after the retention, its
repeat was confirmed as a duplicate without a request, and never ran.

**Cause.** The client answered the repeat from its memory of the lookup, so that it would not queue behind a later failed task.

**Fix.** The repeat is sent like any other call; the memory only moves it ahead of a later failed task. An expiry of the memory would not have
covered a restore. The first fix always gave the repeat its old position, where it could overtake a pending call of the same replay. It also
reported a failed repeat as not applied, which simulation seed 501031 showed; that is now an unknown outcome.

**Cost.** One request per such repeat.

**Test.** `ProducerTest.confirmsRepeatOfTaskFoundByLookupAlthoughLaterTaskHasFailed`, and its twin in `producer.test.js`.
