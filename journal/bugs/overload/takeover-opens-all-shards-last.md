# Every shard waited for the whole takeover

Found by a trace of a kill under the full `peak`.

**Symptom.** All 341 shards of the killed broker opened together, 0.6 to 0.9 s after their assignment. The busiest queues were then throttled for most of a second, although their owner was idle.

**Cause.** The shards' reads took turns, so all loads ended in the last round. And an owner's scheduler for the other store group had measured no throughput yet, so any backlog exceeded it and counted as a flood.

**Fix.** Loads start as their reads fit into the pipeline, and those with the most held requests first. No flood begins within 2 s of a held enqueue's start.

**Cost.** A flood that begins with a takeover is contained up to 2 s later. A shard without requests opens last.

**Tests.** `TakeoverOrderScenarioTest` and `FloodDetectorTest`.
