# A node is its name, not its address

**Problem.** Containers and pods keep their host name across a restart and get a new IP address, often one that another node has just released.
Tests with a hosts file showed four faults of 0.4.1.

| Fault | Cause |
|---|---|
| Brokers never reached a store leader again. | The leader's cached address led to another replica. The client checked only the cluster ID, and kept that connection. |
| A rolling restart of three store nodes stopped the store for 22 s. | The JVM caches an address for 30 s, and an unknown host for 10 s. |
| A rolling restart of brokers failed enqueues. | A broker took shards, and was ready, before any other had connected to it. |
| A broker could not find replicas that had all moved, although `--store` led to them. | The addresses of `--store` were used only at the start. |

## The check of the name

Only the connections between replicas compared the name in the handshake. The check is now in `Connection`, whose `connect` takes an `Endpoint`, so a caller
cannot omit it by accident, and no frame is sent before it. Store nodes list replicas with their names, and a client tracks the pair of name and address. Either half alone
is ambiguous for a moment: a replica can move, and a new one can take a removed one's address. An address that a user gives has no name, and accepts any node;
`store verify` and `store recover` check the names once they have read the list.

While every group has a leader, only the leaders' lists count. A removed replica that restarts still lists itself, and used to stay in the brokers' view for that reason.

## Lookups

| Option | Result |
|---|---|
| No cache | Rejected without a run. Each group retries a stopped peer ten times a second, and each owner thread five times. A lookup that takes longer than a caller's timeout would never serve a retry. |
| Netty's asynchronous resolver | Rejected without a run. It is a further dependency, and bypasses the system's name service configuration. |
| **The system's resolver with a cache of 1 s** | Chosen. A node takes longer than that to start. |

The negative cache is set in the JDK's `java.security`, which takes precedence over system properties, so the process sets both values in code, before its first lookup.
Lookups already ran on eight threads beside the event loops, but each retry queued another one, so one name with a silent name server could occupy all eight. Requests for one host now share a lookup, and IP addresses need none.

## A joining broker

A name server can be out of date for longer than the JVM, so the cache is only half of the fix. Each broker now opens a link to every broker in standby, and the standby
lasts until each serving broker has done so.

Waiting for links alone would let one serving broker with a broken network keep all new ones out. A timeout would bring the fault back with a longer TTL. So the standby also ends
for a peer that has reported the new broker as unreachable. That report is already in the view when the new broker asks for shards, so the existing vertex cover excludes one end of the link in the same view:
the new broker if it alone is unreachable, and the old one if it reaches none of several.

## A store node's readiness

An open port was the only probe, and says nothing about a majority. The rule is now the question that a rolling restart asks: would every group keep its majority without any one member?

A rule about the node alone ("I have caught up") would keep the two survivors of a failure ready. But a script that waits only for the node that it has just restarted would then stop a second node while a third is down.
The price of the stricter rule is that readiness is useless for routing, which brokers do by themselves. A peer counts only if its status polls arrive on its own connection, because a node that
has restarted at a new address reaches its peers before they reach it.

The pages have a port of their own. Sharing the store's port would have needed no option, but it would have meant answering clients without a certificate on a port that admits only nodes.
