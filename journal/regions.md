# Three regions

## Problem

Five replicas as 2 + 2 + 1 survived the loss of a region, but leaders followed name order, so one of them sat in the far region. That replica also counted as slow, and kept the health `degraded`.
The options were compared by reasoning, and only the chosen ones were built.

## Who leads

| Option | Why not |
|---|---|
| The Raft library's election priorities | They are part of the replicated configuration, so a change of the list would be a change of members |
| Each leader computes the preferred replica from its own list | Two nodes with different lists, as during a rolling restart, pass a group back and forth. So do two nodes of which only one knows a stopped replica's zone |
| **Each replica reports its own priority, and a leader yields only to a higher one** | Chosen. Every transfer raises the leader's priority, so there is no cycle |

Elections ignore the priority. A far replica can win one, and yields 3 s later. Delaying it would lengthen the outage whenever only it has the latest entry.

A candidate had to be at most one tick of 100 ms behind, which a replica with a longer round trip never is under load. The allowance now includes its shortest round trip.

Brokers publish a zone priority too. If only the first zone's brokers owned shards, the first one to return after an outage would get the load of all. So the next zone keeps a share while it has over twice as many.

## Distance or slowness

Between two zones, only the round trip above the shortest one so far counts. Applying that only to a node without a peer in its own zone would still find a machine that is slow from its start.
But then the failure of one of two near replicas makes the other look 30 ms slower than the rest, and a delay of one makes both look slow.

## Slow links

A request that took over 5 s between two brokers never succeeded. The owner must not decide an enqueue after its task key may have expired, so the deadline cannot follow the link's progress: the gateway fixes it when it sends the request.
It grows with the size instead, and the owner counts the used part as delay against the retention. Counting all of it would have refused every large task of a queue with a short retention, on any link.
A request that was never sent still fails after 5 s. A response needs no such bound, so the gateway waits while the bytes of a slow frame arrive.

## Measurements

`bin/region-benchmark workloads/peer.json`, with all processes and the network's router on six cores of a busy machine. Each row is one run, in which region a was cut off for 15 s.

| Tasks/s | Round trips | Healthy p50 | p50 during the cut | Longest wait: cut; return | Failed enqueues; violations |
|---|---|---|---|---|---|
| 3,000 | 30 and 80 ms | 65 ms | 124 ms | 2.3; 1.1 s | 0; 0 |
| 3,000; b cut off instead | 30 and 80 ms | 69 ms | 121 ms | 0.4; 0.3 s | 0; 0 |
| 5,000, with a follower | 30 and 80 ms | 95 ms | 378 ms | 5.5; 2.2 s | 0; 0 |
| 10,000 | 30 and 80 ms | 626 ms | 832 ms | 24; 37 s | 0; 0 |
| 1,000, with a follower | 150 and 250 ms | 326 ms | 435 ms | 12.4; 4.6 s | 0; 0 |
| The same, with the change below | 150 and 250 ms | 308 ms | 409 ms | 7.4; 3.1 s | 0; 0 |

From 5,000 tasks/s the six cores had no idle time. Two further runs at 10,000, with a follower and smaller heaps, were overloaded too.

One run at 10,000 tasks/s had 32 vCPUs, which waited for their host for 2.5 cores on average. It had no violation and no failed enqueue, a healthy p50 of 69 ms, which is the target's 2.3 round trips,
and 116 ms during the cut. Hand-outs resumed within 2 s of the cut, but the p99 stayed at 1.5 to 3.8 s until the sixth second, and one task waited for 5,022 ms. **The script therefore failed** its limit of 5 s.
The cause of that second delay was not examined. The return delayed tasks by up to 1.7 s.

After a cut, the election often went to the wrong one of region b's two replicas. The transfer to the other came 3 s later, while the new owners were loading their shards, and stopped them again.
A transfer within a leader zone now waits 30 s.

A follower 30 ms away did not finish its first base in 100 s, because it read 1,024 nearly empty shards one round trip at a time, with the throttle's pauses between them.
With up to 64 small shards per read it took 13 and 25 s, and 38 s from 150 ms away. Its last cut was then 1.2 to 2.9 s old, except for 6.4 s during the 12 s stall and up to 6.9 s in an overload.

Between two real brokers on a link of 800 kbit/s, an enqueue of 1 MB took 18 s, and a poll received it as its first attempt.
