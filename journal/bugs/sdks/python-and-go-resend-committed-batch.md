# Python and Go sent a committed batch again

Found by an independent tester (a model), in the first version of [request ages](../../request-age.md). A call of a charge and a refund succeeded, and the refund ran first.

**Cause.** A request had the age of its oldest call. If a younger call met a finished task key, the SDK sent it again alone, although the first request had committed its other tasks.

**Fix.** Only calls that began within the same 100 ms share a request, and no success is discarded.

**Cost.** After an outage, the waiting calls need at least one request per 100 ms of their start times. That was not measured.

**Tests.** `test_calls_of_different_ages_share_no_request` in Python, and `TestCallsOfDifferentAgesShareNoRequest` in Go.
