# Java ended a suspension without a resume

Found by an independent tester (a model).

**Symptom.** A key had 10,000 suspended calls in one queue and two in another. After the repeats of the first queue, a new task overtook those two.

**Cause.** Beyond the limit, the first failure of a queue stands for the dropped ones. A later scan found that position as its own first failure, and dropped it too.

**Fix.** That position is never dropped.

**Cost.** None.

**Test.** `ProducerTest.keepsSuspensionIfTheLimitOfRejectedCallsIsCrossedInASecondQueue`.
