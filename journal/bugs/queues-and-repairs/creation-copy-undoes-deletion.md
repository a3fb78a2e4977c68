# A late copy of a creation undid a later deletion

**Found by** seed 4124694 of the simulation at af1b6e7d, through `ChangesApplyOnce`. The code was the same in 0.4.1.

**Cause.** The catalog records no outcome for a creation that finds its queue being deleted, because the gateway must finish that deletion first.
If the queue had tasks, the deletion was refused, and the gateway answered the creation with success without asking the catalog again.
After a later deletion, another copy of that request therefore counted as the first one, and created the queue again, empty.

**Fix.** The gateway repeats such a creation whatever became of the deletion, so the catalog records every answer.

**Cost.** One more commit for a creation that meets a refused deletion.

**Test.** `RepeatedCreationTest`, which failed before.
