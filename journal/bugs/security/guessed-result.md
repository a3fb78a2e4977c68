# A token could test guesses of a result or payload beyond its scope

**Found by** an independent tester (a model).

**How it showed.** A `consume` token of a task's first queue changed the attempt in its old receipt, and completed with guessed results. Only the real one was answered as a duplicate.
A token of a later step's queue could test the first step's payload with `contentDigest`.

**Cause.** A finished task had erased the attempt's secret, so the result was compared for any receipt. The digest of a task is its first step's, whichever step's key names it.

**Fix.** A task with a result keeps the secret, and a receipt without it gets `STALE_ATTEMPT` for every result. A check of the scope was not enough, because a token without `read-payload` must not learn results within its scope either.
A digest with a step's key needs a token that covers the first queue.

**Cost.** 10 bytes per retained task with a result. A task that finished under 0.5.0 has no secret, so its result is not compared, and a repeat with another result counts as a duplicate.

**Test.** `ForeignTaskTest.forgedReceiptCannotTestGuessesOfAResult` and `tokenOfALaterStepCannotTestGuessesOfTheFirstPayload`.
