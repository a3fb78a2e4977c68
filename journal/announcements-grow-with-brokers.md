# In a backlog, messages per task grew with the number of brokers

**Found by** the developer (a model) of the [run with 961 brokers](scale.md), as a suspected cause of its collapse. The simulation confirms the growth, but not that it caused the collapse.

**Cause.** While all slots are busy, no gateway answers an announcement, so the owner tells all of them. When its tasks are taken it retracts all announcements, and its next task starts again.

**Partial fix.** Announcements beyond 32 gateways and one per task have a rate limit of 32 a second. Its burst is one per gateway, so an isolated task still finds the last free slot at once.

| Simulated brokers, each with one worker slot | 16 | 40 | 160 | 400 |
|---|---|---|---|---|
| Frames between brokers per task in a lasting backlog, before | 21 | 48 | 145 | 351 |
| After | 21 | 48 | 59 | 64 |

**Cost.** With n > 32 gateways of one pool and nearly all slots busy, a task can need n / 32 seconds to find a free slot.

**Still open.** The start of a backlog costs a frame per owner and gateway: 11 frames per task with 16 brokers, and 35 with 64. Links that close after late answers were not examined.
Neither 1,000 simulated brokers nor more than three real ones have run with this change.

**Test.** `BacklogMessageCostTest`, with an expected failure for the start of a backlog.
