# The purge of an empty partition could repeat without end

**Found by** the simulation, in the second seed after purges were added to it. Not seen on real processes.

**How it showed.** With a small row cache, a purge returned page tokens for ever, although its queue was empty.

**Cause.** An empty partition can leave memory between two scans. Its new `MoveTracker` then reports a move, which starts another pass.

**Fix.** A partition without tasks reports no move.

**Cost.** None.

**Test.** `PurgeSimulationTest`. It adds purges, their retries and late copies to the random runs without changing the existing seeds. Two checkers had to learn that a purge cancels leased tasks and successors.
