# The peak workload

**Questions for borrowed machines.** `peak` has never run, and needs 32 idle cores. On one host of that size: which threads saturate first, and on what?
On three machines of 8 cores: does that hold when each machine has its own disk and network stack?
