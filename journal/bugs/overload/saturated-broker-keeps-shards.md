# A saturated broker kept its shards beside idle peers

Found by the runs of `peak` [on separate machines](../../cost-of-peak.md#separate-machines), of which one was 40% slower.

**Symptom.** The slow machine kept at least 317 of its 341 shards, and refused enqueues for a minute. Other brokers even transferred shards to it.

**Causes.**

1. A slow owner refuses its busiest queues, which admission control calls a flood. A flood was no saturation, and the requests of its shards were no load, so the broker reported as little as 130 requests/s.
2. A transfer needed five saturated samples in a row, moved a sixteenth of the load instead of an eighth, and ended at 32 shards. It could also take them from a thread that was not saturated.
3. A peer that had given shards away counted as saturated for 60 s. It was no target, and also took the turn of the broker that was saturated.
4. A join that had waited for 30 s took all remaining shards, however far behind the broker was.
5. The detector of slow machines took a starved thread's CPU time for its work, and so drained the broker onto peers that could not carry it. It drained it again while it did 45% of a peer's work.

The log's "keeps its work because its peers are saturated" was right: it refers to a whole drain, which two machines could not have carried.

**Fix and cost.** See [Faults near capacity](../../faults-near-capacity.md).

**Tests.** `SaturationReportTest` (1), `SaturatedBrokerTest` (2 to 4) and `SlownessDetectorTest` (5).
