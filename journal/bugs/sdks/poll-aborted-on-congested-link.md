# Python and Go workers discarded hand-outs on a congested link

Found by an independent tester (a model).

**Symptom.** At 2 Mbit/s with a queue of 1.5 s, a response of 2.5 MB was aborted twice, and its leases expired without a handler call.

**Cause.** Only a response's headers counted as a sign of life, and the probe waited behind the body. Headers also reset the probe's doubled timeout.

**Fix.** Every byte of a body ends the silence, and only a complete response resets the probe's timeout.

**Cost.** None.

**Test.** `test_arriving_body_needs_no_probe`, `TestArrivingBodyNeedsNoProbe`.
