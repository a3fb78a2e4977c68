# A recovery dropped a named set whose index another set had

Found by an independent tester (a model). `store recover --other-sets C` exited with 0, and the layout had set B instead of the intact set C. None of 40 confirmed tasks was delivered.

**Cause.** Set 0 had returned to a copy of an abandoned history, in which B had the index that C got later. `RecoveryLease` skipped a known set whose index was in use.

**Fix.** The recovery fails before it changes the layout, and names the index and the set. Two sets with one index have the same group numbers, so no layout can hold both.

**Cost.** The operator must restore a later copy, or give up that set.

**Test.** `RebalancerTest.recoveryRefusesAKnownSetWhoseIndexAnotherSetHas`.
