# Restarts after a move of all volumes needed an operator

Found by `RecoverySimulationTest` with seed 81. The store waited for `store recover` with nothing lost.

**Cause.** Two copies restarted after the group had resumed and before they had caught up. Beside one intact replica, they looked like a lost majority.

**Fix.** A copy saves that a survey of all copies has counted it, and is then not counted as lost. It costs one status field.

**Test.** `RecoveryRaceTest.aCopyThatRestartsAfterASurveyOfCopiesNeedsNoOperator`.
