# The shares of a shared limit oscillated

**Found by** a scenario test whose result flipped with every change of timing.

**How it showed.** With commits of 100 ms, 14 shared permits served 128 to 146 tasks in 2 s on three of four seeds, and 223 on the fourth.

**Cause.** A waiting shard demanded the whole limit, but a shard with permits only those that it had. So each shard lost its share as soon as it had received it, and every permit travelled through the ledger.

**Fix.** A shard with a backlog demands as much as a waiting one. The same seeds now give 196 to 235 tasks.

**Cost.** None was measured.

**Test.** `LeaseLimitScenarioTest`.
