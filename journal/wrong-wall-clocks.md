# Wall clocks that are far off

**Found by** an independent tester (a model).

**How it showed.** (1) With its clock at 2077, a broker exited at a next step. (2) After an outage, an owner whose clock was behind discarded a task whose deduplication window had ended. (3) With its clock at 1970, a broker refused a valid repeat as invalid.

**Cause.** (1) The bound on attempt numbers derives from the clock, and overflowed. (2) Shard time stops in an outage, and only the wall clock shows how long that lasted. (3) The gateway checks the limit of 365 days before deduplication.

**Fix.** (1) The bound saturates. **(2) and (3) are open, and no fix was tried.** A lag of at most the outage's duration cannot be told from a shorter outage. A larger one leaves the window more wall time than shard time, so the owner could answer `UNAVAILABLE`. The limit of (3) could move to the owner.

**Cost.** None.

**Test.** `WrongWallClockTest`. Cases (2) and (3) are expected failures, there and in `DeduplicationWindowTest`.
