# A removed node kept the followers `recovering`

Found by `RecoverySimulationTest` with seed 264. The group committed, but its follower never reported that it had caught up.

**Cause.** A suspect node had skipped a term and was no longer a member. `LagMonitor` looked for a leader in that term.

**Fix.** It ignores the terms of suspect peers. It has no cost.

**Test.** `LagMonitorTest.ignoresTheHigherTermOfASuspectPeer`.
