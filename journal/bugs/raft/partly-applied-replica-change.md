# A refused replica change was applied in other groups

**Found by** an independent tester (a model).

**How it showed.** `store replicas --add` reported a refusal, but two of three groups added the node. With that node stopped, the loss of one more replica stopped those groups.

**Cause.** Each group's leader decides from the zones that it knows, and the command reported only the first refusal.

**Fix.** The refusal says that the change is partly applied, and how to finish or undo it. `store replicas` and `store verify` use each group's own members.

**Test.** `MemberChangesTest.reportsAPartlyAppliedChange`; `PartlyAppliedChangeTest`.
