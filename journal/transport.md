# Transport and the store's request path

Figures here come from one 32-vCPU virtual machine that other work kept busy (load average 12 to 64), with one short run
each. They are indications only. Unless stated, the load was synthetic: three clients against three store processes, and per
task two commits with seven mutations in all (one 300 B payload) and two reads of absent keys. The CPU figures predate
the pacing of log entries and the state machine's key filter.

## Framed Netty connections instead of gRPC

A task crosses several node-to-node links, and the CPU budget for all of them is 88 µs. A broker also has to run its
store and peer connections on its one core thread. gRPC between nodes would add HTTP/2 framing and flow control, and
nothing that these links use. It was not built or measured here.

The `transport` module has length-prefixed frames and one handshake (wire version, purpose, cluster ID, node name).
The purpose lets one port serve Raft peers and store clients. All frames of one event loop iteration share one system
call. Every channel's pipeline is built in `HandshakeHandler`, which is where TLS would go; there is none yet.

The first run with real brokers, on an overloaded machine, removed a live broker after 1.2 s without a heartbeat. Netty
4.2 runs queued tasks for up to 1 s before it flushes, polls its sockets or starts timers, and a broker's core thread
receives client requests as tasks. The loops now return after 1 ms (checked every 64 tasks). A test covers the
mechanism; that it caused this removal is an inference. The `reference` workload at 10,000 tasks/s had a dispatch p50 of
327 ms before the change and 6.7 ms after it, with no broker removed. Both runs killed the store leader, but the other
load on the machine and other commits differed, so this is not a controlled comparison.

## Finding the leader

| Option | Outcome |
|---|---|
| Redirects: a follower names the leader | Not built. A paused leader sends no redirect, so the client needs a timeout, which is either slow or fires under load. |
| Polling the replicas while requests are overdue | Not built. It adds half a polling interval to each failover, and load exactly when the store is slow. |
| Every replica pushes the terms in which it leads | Chosen. It costs one idle connection per replica and one ping per second. |

The client sends to the claimant with the highest term, and resends its pending requests in order when that changes.
Every write is idempotent, so it also resends those whose outcome is unknown. The push carries the replica's address
list too, so clients follow added replicas.

Longest write at 3,000 write requests/s, when the leader's process was:

| Killed | Paused for 5 s | Stopped gracefully |
|---|---|---|
| 0.46 s | 1.31 s | 0.19 s |

No request failed in these runs, and no membership view lacked a broker. With real brokers at 10,000 tasks/s, a killed
leader delayed dispatch by at most 0.49 s, and its successor served the membership about 50 ms after its election.

The first version resent each refused request every 50 ms, so an overloaded leader could receive the same backlog 60
times before the request timeout. The delay now doubles per request. The gain was not measured.

## Group count

| Groups | Tasks/s | Cores, all replicas | Write p50 / p99 (ms) |
|---|---|---|---|
| 1 | 31,500 | 2.8 | 2.0 / 13 |
| 3 | 31,500 | 4.6 | 2.8 / 13 |
| 1 | 234,000 (240,000 offered, profiler attached) | 11.2 | 20 / 51 |
| 3 | 224,000 (240,000 offered) | 9.2 | 25 / 102 |

The first guess was that one apply thread could not reach 240,000 tasks/s, and that the default should be two or three
groups. It was wrong: one group carried as much as three, and each further group adds its own fsyncs and thread wake-ups
at ordinary load. The default is one. All groups of a node share one event loop, which these figures include.

## Where the CPU goes

At 30,000 tasks/s the replicas used 3.1 cores with 1,500 write requests/s and 3.1 cores with 6,000 (each with as many
reads, and 0.3 to 0.4 cores of JIT compilation). The cost follows the number of Raft entries, not of requests.

Clients and Raft peers share one event loop per node, so a request reaches the log's batcher, and its result the socket,
without a hand-off. Those loops used 1.05 cores at 31,500 tasks/s:

| Share | Work |
|---|---|
| 27% | Socket writes, half of it waking the receiving thread |
| 19% | Reads of the state, mostly RocksDB |
| 14% | `epoll_wait` |
| 7% | Waking the Raft library's threads |
| 3% | Decoding, validating and proposing requests |

Writes are validated by decoding them, which copies the mutations once more. At 3% in all, removing that copy was not
worth a second parser.

## Reads

A read runs on the event loop (p50 0.23 ms, round trip). One that waits for the disk would stall writes, heartbeats and
Raft there. A request that has run for 1 ms therefore continues on a thread pool, and so do later requests for ten times
that duration. One operation can still block the loop for its own duration. At 31,500 tasks/s the pool used under 0.01
cores. At 234,000 it used 4 cores, more than the event loop could have supplied.

## Injected timeouts

Faults are injected in the leader's front end, before the log, because a late write has to outlive its sender. The client
cannot tell an injected timeout from a real one, and cannot turn injection on. A late write is proposed by the node that
received it, so it is dropped if that node has lost leadership by then.
