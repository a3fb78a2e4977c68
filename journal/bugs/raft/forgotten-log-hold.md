# A restarted replica forgot its log hold

Found by `CatchUpSimulationTest`, whose check had then been relaxed. In 9 of 100 seeds a replica had to restore a second checkpoint.

**Cause.** Holds were only in memory, so a restarted replica truncated the log that a replaying peer needed, and later became its leader.

**Fix.** `LogHoldFile` saves the holds beyond the base limit. Keeping whatever log exists at a start would instead raise the limit with each restart.

**Cost.** One small file write per second while a peer catches up.

**Test.** `copiesEachFileAboutOnceDespiteFaults` requires exactly one restore again, and passes 100 seeds.
