# A second upgrade from 0.4.0 stopped intact replicas

Found by an independent tester (a model). A store was upgraded, returned to 0.4.0, and got two new disks, one at a time. At the end of the next rolling upgrade, those two nodes exited, and then waited for `store recover`.

**Cause.** Release 0.4.0 leaves the file of [generations](block-level-rollback.md) in place, but gives a new disk none. The third replica still reported the generations of the former disks.

**Fix.** A replica that last ran under 0.4.0 discards the generations that it saved for its peers, before it renews the marker that tells it so. It keeps its own, because a peer that was never downgraded still has them.

Exempting every disk without generations was rejected: a snapshot from before the upgrade has none either.

**Cost.** After a downgrade, a replica cannot expose a disk from before it. A replica that was never downgraded still makes such a new disk suspect once. In a rolling upgrade, that replica then catches up by itself.

**Kept in 0.5.0.** It supports no downgrade, but opens what earlier releases have left, and without the fix such a store waited for `store recover`. A start after 0.4.0 also deletes the segment list and the progress record of a later release:
an outdated list would make the node discard the segments that 0.4.0 wrote.
