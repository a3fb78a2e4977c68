# Dispatch

## Problem

Ready tasks are at their owners, and free slots at the workers' gateways. With 400 brokers and 6,000 workers, neither a connection
per worker and broker (2.4 million) nor an announcement per task to every gateway (12 million messages/s) is possible. Yet no task
may wait while a subscribed worker is free, and a hand-out lost in a crash must not hold its key for a whole lease.

## Options

These were compared by counting messages and failure cases. Only the chosen ones were built.

**Who holds a credit.** Anonymous credits per gateway would let the gateway pick the worker late. But after a gateway crash nobody
knows which worker got an attempt, so it cannot be sent again. A pull therefore names its session, and the lease stores it.

**Announce, then pull, for every task** needs three commits per task and a broker round trip before the lease. Standing credits
let the enqueue and the lease share a commit. Each hand-out earns its owner two standing credits, up to as many as the gateway keeps
in reserve, so credits follow the load without configuration, and an idle cluster holds none. Announcements went to three gateways,
then to four times as many every 2 ms; [scale.md](scale.md) tells why that changed.

**Recovering a lost hand-out.** Pushing the same attempt again forces the SDK to remember finished attempts until no stream can
still deliver them, and needs a credit and a deadline for a push that no pull asked for. Instead the owner sends a *notice*, and a
worker that does not hold the attempt claims it with `ExtendLease`. That is an ordinary fenced request, so an outdated notice is
harmless, and the claim's send time gives the deadline. One race remains: the original hand-out arrives after the claim. Within
one tenure both come over one ordered link. Across tenures the gateway drops a hand-out once it has heard from a later tenure of
that shard.

**Expiry of pulls.** A timer per pull would return credits during a store outage, the gateway would pull again, and the owner
would decide more and more leases for the same slots. Pulls end with their link instead, and a link ends when its peer leaves the
view or is silent for 2 s.
