# A refused duplicate call let a successor overtake

Found by an independent tester (a model).

**Symptom.** `charge` was in flight, `refund` waited, and the full buffer refused a second call for `charge`. When the first call timed out,
`refund` was committed. The outbox example with two relay threads did this without any fault.

**Cause.** The refused call left its marker behind `refund`, and the first call's failure was merged into that marker.

**Fix.** All calls for a task share [one position](repeated-enqueues-reordered.md). When it is committed, the waiting calls with the same
payload are confirmed as duplicates. Those with another payload go to the broker in their own call order, for their conflict.

**Cost.** None. Concurrent duplicates are no longer sent.

**Test.** `ProducerOrderPropertyTest` and `producer-order.test.js` check seeded histories against a model of the rule. `ProducerTest` covers
conflicting duplicates, and the timeout of a call behind a newer repeat.
