# Faults near capacity

**Question for borrowed machines.** The development host is shared, and has no room for `peak`. At full size and 80% of what two machines carry, where does the time go
after a kill, a pause, a cut and a return, and do leases of `peak-slow` expire? One machine of 32 cores answers that. Only separate machines show whether a slower one gives enough shards away.
