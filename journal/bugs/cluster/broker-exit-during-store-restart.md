# A broker exits while the store restarts after a set's removal

Found by an independent tester (a model). Set 1 of 2 was removed, and all nodes were killed. A broker that started before set 0 had a leader exited with "the store addresses cover only the replica sets [0] of 2".

**Cause.** A restarted node describes the layout that it has applied, which is none until its log is committed again. The discovery takes that for a permanent mismatch.

**State.** Open, without a test. A later start succeeds.
