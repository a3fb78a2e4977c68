# Monitoring, search and the operator's tools

The timings up to the last section are indications: they come from a 32-core machine that ran other builds and tests, at a load average of 40 to 100.
The cluster had 3 brokers and 3 replicas, 40,000 queues in 40,000 ordering groups, and 780,000 unfinished tasks.
No path below reads the backlog, apart from one page of a listing or of a ready index.

## Depth and age at 40,000 queues

A label per queue would make about 280,000 series, and a pass over a broker's 13,000 partitions in one piece would stall dispatch.

| Option | Verdict |
|---|---|
| Update totals and rankings at each transition | Not built: it adds work to every task, and ages change without a transition |
| Sum the queue listing | 40 pages and 40,000 fenced requests; `queue list --limit 0` takes 2.8 s |
| Visit the partitions on demand, 250 per step, and share the result for 1 s | Chosen. It costs nothing while nobody asks. |

One survey costs 17 ms on the core thread (its scheduler time with and without scrapes), spread over about 55 steps. That is 0.1% at a
15 s scrape interval, and 0.8% while a dashboard is open. A scrape took 70-130 ms and had 271 series.

The age of the oldest ready task needs a time per task. The enqueue time is in the task's row, which would cost a read per partition
and survey, and it makes a task with a day's delay look a day late. Instead the ready index stores the shard time at which the task became
ready, in a record field that the ready state did not use. The first entry of that index is already in memory, the age survives a takeover, and
the same value gives the dispatch latency histogram. After a restart of all nodes, the first survey read 31,000 index pages on cold JVMs and
took 1.2 s; the second took 0.15 s.

A wrong guess: that an alert on blocked tasks covers stuck accounts. By default a failing task is retried forever and never becomes
blocked, and one key's failures vanish in any rate. Each partition therefore remembers its highest recent failure count.

## One view of the cluster

The browser could ask every broker, but that needs cross-origin requests and a route to each. The gateway asks them over the existing peer
links instead, which are already authenticated. Each broker keeps 10 minutes of 2 s intervals with bucket counts, so that quantiles can be
merged and a chart has a past when the page opens. `GET /v1/cluster` took 80-90 ms.

Store nodes have no HTTP server, so brokers poll their status. The first version also polled after each ping, which only idle followers
receive, and showed the leader 180 entries behind them. All replicas are now asked at the same moment.

## Search without a queue name

An engineer on call knows the account, not its queue. A global index of keys would add a cross-shard write to every enqueue. A search
instead probes each shard for the key's digest in every queue and group: about 70,000 reads, nearly all of absent rows, which end at the
store's key filter. They bypass the row cache, and 32 of the 1,024 shards are asked at a time. A search took 115-140 ms, and 53 ms on
the core thread of the broker that was both gateway and owner.

| Other work, once a second, during about 200 tasks/s | Dispatch p50 / p99 (ms), median of 4-5 intervals |
|---|---|
| None | 5.7 / 23 |
| Cluster status and a page of queues | 4.9 / 18 |
| Search | 4.5 / 23 |
| None, again | 4.4 / 14 |

The differences are within the noise of the two controls. That rules out a large effect only; it was not measured at full load.

## Start-up of the command

The commands use the Java SDK, for its retries, failover, TLS and tokens. Start-up was the worst gap. `queue show`, medians of 5:

| Change, cumulative | Elapsed (s) | User CPU (s) |
|---|---|---|
| None; class data archive of the servers | 3.6 | 2.9 |
| C1 compiler only | 2.5 | 1.5 |
| No logging backend | 2.3 | 1.4 |
| picocli inspects only the named command; the archive includes these commands; no wait for the event loop at exit | 1.0 | 0.8 |
| Serial collector (not kept) | 1.2 | 0.9 |

The three changes of the fourth row were measured only together, and the first three rows ran during the creation of the queues. About a
third of the rest is picocli, whose classes JDK 17 does not take from the archive.

## The dashboard

It is plain JavaScript modules, so `mvn verify` needs no Node.js. Elements are built by one function that accepts only text nodes and
attributes, and Trusted Types without a policy make the browser refuse any other way. A refresh updates the existing nodes, which keeps
focus and typed text. With 40,000 queues, pages loaded in 0.2-0.75 s in a new Chromium, and the first ones after a restart of
all nodes in 1.2-1.7 s. The request for 50 queues took 15 ms. A linear latency axis
was useless, because one slow interval at start-up flattened the rest.

## Ten million tasks

`browser-tests/time-operations.js` fills 40,000 queues with 10 million tasks, and times the tools while `peer` runs on four other queues. Its
first run, on an idle 32-core machine with TLS, found two problems.

**The load could not keep up, even with no tool running:** 20,000 of 30,000 tasks/s, with a dispatch p99 of 2.2 s. The first guess was the
broker's old generation, at 1.3 of 1.5 GiB, but only 0.3 GiB of it was live. The heap histogram showed 600,000 index entries instead. Queues
without workers had taken the whole budget for index entries and never returned it, so a busy queue read its ready tasks 4 per round trip.

| Option | Verdict |
|---|---|
| Shrink the least recently used windows | Not built: it changes an index from outside its own operations, and costs a list update per task |
| Give a queue without workers no window | Not built: workers usually disappear after the window has grown |
| Let an index overdraw the budget, with pages as large as its removals per second | Chosen. It costs nothing within the budget, and at most doubles it. In `BacklogTest`, 800 tasks take under 50 page reads instead of 199. |

**Commands took 1.1 to 1.4 s.** TLS adds the loading of BoringSSL and of the JDK's security providers. That and the protobuf descriptors now load
on other threads while picocli parses, and Netty no longer probes for Flight Recorder. On the busy machine, the serial collector and excluding picocli's SQL converters gained nothing, and the JDK's TLS
provider cost 0.17 s more. The kept changes were measured only together;
`task list` then took 0.92 s on a small cluster on the busy machine (median of 12).

In 0.3.0 the class archive also holds the TLS classes, picocli comes first on the class path, and certificates load without Bouncy Castle. `queue list`
over TLS went from 0.95 to 0.89 s, and with `--data-dir` from 1.22 to 1.09 s (medians of 9 alternating runs on 4 idle cores of the busy machine).

## Health and exact counts

Health was derived from the owners' leases and the replicas' roles. Without a store majority every owner keeps its lease, so the page said
"1,024 of 1,024 shards have an owner". Counting reachable replicas would need each group's members, and says nothing about PostgreSQL. Each owner
now makes one empty commit per store group for each status request.

A killed broker vanished from the membership view. A list of expected brokers in the store would need a command to remove one, so each broker
remembers for an hour who left without draining, and the gateway merges these lists.

Each broker reported its own top 20 queues, so 24 blocked tasks in 12 partitions showed as 19. Reporting every partitioned queue is unbounded.
The gateway now picks the leaders from the owners' candidates, and asks all owners for those queues in a second round.

## Timings before 0.4.0

With 40,000 queues and 10 million unfinished tasks, TLS and tokens, and 30,000 tasks/s offered to other queues. One run on an idle 32-core
AMD EPYC virtual machine with JDK 25, which also ran the 3 brokers, the 3 replicas and the load:

```sh
cd browser-tests && npm ci && node time-operations.js
```

| Operation | Median | Maximum |
|---|---|---|
| `GET /metrics` | 5 ms | 59 ms |
| A dashboard page other than search, loaded anew | 0.10-0.14 s | 0.19 s |
| The search page | 0.29 s | 0.32 s |
| `cluster status`, `queue list`, `queue show`, `task list`, `key show` | 0.9-1.1 s | 1.1 s |
| `search` | 1.0 s | 1.1 s |

The goal is 1 s, and nearly all of a command's time is the start of its JVM. The dispatch p99 of the median second was 5.8 ms without tools,
and 6.3 to 7.5 ms with them. Single seconds reached 230 ms during the commands and the dashboard; the VM's host was contended during this run, so their cause is unknown.

## A replaced broker

A lost broker was forgotten only when its name returned, so a Deployment or an autoscaling group stayed `degraded` for an hour. Now each new name that
takes shards cancels one loss. It cancels the latest, which every observer has seen. A broker that took shards before the loss does not count: that is a
growth followed by a loss (`ClusterStatusScenarioTest.eachBrokerWithANewNameReplacesOneLostBroker`).

## An age of 0 after a takeover

On a loaded machine, `HelmPodsTest` read 160 ready tasks with an age of 0. A survey gives index pages 20 ms to arrive, and marked its result
as partial without them only if the owner had evicted partitions. The first guess, the combined rows of ready tasks, was wrong: holding the
scans of a new owner gives the same answer for tasks that are 100 s old. Every missing page now makes the result partial. That alone would refuse the ages
of all queues while workers drain one backlog as fast as its pages arrive, so such a partition reports the age of the task that it leased last.
