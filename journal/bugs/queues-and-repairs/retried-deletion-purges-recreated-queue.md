# A retried deletion purged the queue that was created again

**Found by** an independent tester (a model).

**How it showed.** The broker of a first `DeleteQueue` try paused. The retry succeeded elsewhere, the queue was created again, and the first try then cancelled its 5 messages.
A broker that had cached an earlier queue of a name also refused the valid page tokens of the new one.

**Cause.** Pages, cancellations and the following deletion addressed the queue by name.

**Fix.** Page tokens and cancellations carry the queue's ID, and a broker with another cached ID asks the catalog. `DeleteQueue` reads the ID first, and names it in each purge and further deletion.

**Cost.** One catalog read per SQS deletion. Page tokens of tasks have a new format, so a listing that alternates between brokers of 0.4.0 and 0.4.1 gets `INVALID_ARGUMENT` and must start again.

**Test.** `RepairSelectionTest.refusesThePageTokenOfADeletedQueue` and `purgesAndDeletesNoLaterQueueOfTheSameName`; `SqsPurgeTest.sparesAQueueThatWasCreatedAgainAfterTheFirstTry`.
