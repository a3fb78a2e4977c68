# A synchronous standby was refused because its synchronous peer had failed first

**Found by** an independent tester (a model), with the manual's `FIRST 2 (a, b)`. No release had it: it came with the stricter proof of promotions.

**Cause.** Brokers recorded the number of connected synchronous standbys, also while no commit could be confirmed. That row reached the remaining standby, whose promotion then looked like that of an asynchronous one.

**Fix.** The number does not fall while the quorum is missing and every connected standby is in `synchronous_standby_names`. It still falls at once if one of them is not.
The first fix required them all to be awaited, and a second tester showed that one that is catching up is not.

**Test.** `DataLossDetectorTest.acceptsSynchronousStandbyWhoseSynchronousPeerFailedFirst` and `lowersSynchronousCountWithoutQuorumOnlyBesideAsynchronousStandby`
