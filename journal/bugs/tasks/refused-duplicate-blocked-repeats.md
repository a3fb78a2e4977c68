# The repeat of a refused duplicate was always rejected

Found by an independent tester (a model).

**How it showed.** In both SDKs, a full buffer refused a duplicate of a pending call, and then its successor. Repeating the failed calls in their original order never succeeded.

**Cause.** `KeySequencer` remembered a committed task only if a later call than its first had committed it. So the repeat looked like a new task behind the successor's marker.

**Fix.** It also remembers a task if another of its calls has failed by itself.

**Cost.** One more entry per such task, within the existing limit of 100,000.

**Test.** `ProducerTest.sendsRepeatOfRefusedDuplicateAheadOfRefusedSuccessor`, and the same case in `producer.test.js`.
