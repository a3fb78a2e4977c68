# A replica change removed a member of the only majority

**Found by** a developer (a model), as 3 failures in 100 runs of a test in `MemberChangesTest`.

**How it showed.** Replica c was down, and d was to replace a, just after b's election. The group then had no leader.

**Cause.** A change first removes the leaving members that have not caught up. The new leader had no such report from a yet, so its first step was to b and c.

**Fix.** A step waits until a majority of the remaining members has caught up.

**Test.** `MemberChangeStepTest`.
