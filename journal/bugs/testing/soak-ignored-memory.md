# The soak test did not judge its memory samples

Found in a review (by a model) of the soak of 0.4.0, which passed while a replica's heap grew by 7 MiB a minute. `bin/soak` only wrote the samples.

**Fix.** `bin/check-soak-memory` compares the minimum of the last third of a run with that of the middle third, for the live heap and the resident memory.
Minimums ignore the peaks of faults, and the first third covers the retention. Missing samples fail too.

**Limits.** In one hour it detects about 3.5 MiB a minute on a heap of 1 GiB. Runs under 29 minutes are not judged, and say so. The thresholds come from the
figures of that one soak.

**Test.** `SoakMemoryCheckTest` plants leaks in generated samples.
