# An operator request with a broken body had no audit record

**Found by** an independent tester (a model).

**How it showed.** A `DELETE` with invalid chunk framing got 400 and no record. Nor did one whose client disconnected within the body.

**Cause.** Only a typed refusal reported the outcome.

**Fix.** The end of an exchange reports it, if nothing else has.

**Cost.** None.

**Test.** `SecureClusterTest.auditsOperatorCallWhoseBodyNeverEnds`.
