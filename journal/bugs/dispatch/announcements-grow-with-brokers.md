# In a backlog, messages per task grew with the number of brokers

**Found by** the developer (a model) of the [run with 961 brokers](../../scale.md), as a suspected cause of its collapse. The simulation confirms the growth, but not that it caused the collapse.

**Cause.** While all slots are busy, no gateway answers an announcement, so the owner tells all of them. When its tasks are taken it retracts all announcements, and its next task starts again.

**Fix.**

- Announcements beyond 32 gateways and one per task have a rate limit of 32 a second. Its burst is one per gateway, so an isolated task still finds the last free slot at once.
- A gateway at which four owners wait says so. The owner then has no burst, and the limit starts at 2 gateways. Each owner tells the gateways in its own random order.
- Late answers closed links, which subscribed again and caused lease notices to all gateways. The timeout now rises with the number of late links (`SilenceTimeout`), and notices and idle pings are paced by the number of links.
  With 64 simulated brokers and a round trip of 2.5 s, 3 links reconnect instead of 4,881.
- 128 real brokers on a starved machine still collapsed: late heartbeats removed live brokers again and again, and 55,000 connections closed. Such removals now lengthen the timeout (`FalseRemovals`).
  160 brokers then completed a backlog with 4 removals. The machine had about half the load average, so that run does not isolate this change.

| Frames per task with simulated brokers | 16 | 64 | 160 | 400 | 1,000 |
|---|---|---|---|---|---|
| Start of a backlog, before | 12 | 35 | | | |
| After | 13 | 17 | 19 | 19 | 21 |
| Lasting backlog, before | 21 | | 145 | 351 | |
| After | 22 | 19 | 18 | 20 | 19 |

**Cost.** Only clusters with over 32 gateways, links or brokers are affected. With n gateways of one pool and nearly all slots busy, a task can need n / 32 seconds to find a free slot.
Many links that break together, an idle broken link, and a silent broker after false removals are [detected later](../../../docs/scaling.md#brokers). Two fields between brokers are new.

**Not shown.** That 961 brokers on separate machines now work.

**Tests.** `BacklogMessageCostTest` and `MemberRegistryTest`.
