# Tasks without a fairness key starved, or overtook their backlog

**Found by** an independent tester (a model).

**How it showed.** One such task waited for a batch of 1,000. Beside a backlog without keys, later tasks without keys ran before 499 earlier ones.

**Cause.** Tasks that were ready before the first key have no round. Their turn went to the lowest task ID, which could belong to any key, and later tasks without a key got rounds beside that turn.

**Fix.** The next rounds are reserved for these tasks, so later ones go behind them. Once their turn has gone to a ranked task, a scan gives the next page of them their rounds (`UnrankedTasks`).

**Wrong guess.** That the reserved rounds need no correction. The reference model cancelled the ranked page, and the next task without a key then waited for those rounds.

**Open.** Reserved rounds that pass during a scan are lost, so later tasks without a key can still overtake by that many turns. Two of 700 seeds showed it, with pages of 2 and 8 rows. Leaving the later tasks unranked too would keep the order, but needs more scans; it was not tried.

**Test.** `FairnessScenarioTest` has a case for each, and `FairnessModelTest` and the invariant `FairTurns` cover both.
