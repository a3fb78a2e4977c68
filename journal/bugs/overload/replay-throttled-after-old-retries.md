# A stream that had once retried could never replay at full speed

**Found by** an independent tester (a model), as a lead after a run with faults.

**How it showed.** On an idle cluster of a busy host, plain gRPC streams replayed known task keys at under 1,000 a second, with 300 `OVERLOADED` a second.

**Cause.** `InputThrottle.hasRetried` never ended, so every later duplicate of the stream counted as a wasted retry. One late timer in 2 s then sufficed to suspend the stream again and again.

**Fix.** The flag ends 5 s after the stream's last repeat of a recent task, or its last refusal by admission control. The time of a suspension does not count, because the retries then wait in the client.
Throttling does not renew the flag. Otherwise a replay that follows the retries at once would keep itself throttled.

One stream replayed 100,000 task keys, with 2,000 in flight, at a broker that was paused for 20 ms of every 230. Each figure is one run on shared CPUs.

| The stream | Before: tasks/s; refusals | After |
|---|---|---|
| Has never retried | 57,177; 0 | 37,600; 0 |
| Retried 7 s earlier | 620; 93,768 in 40 s | 28,849; 0 |
| Has just retried | 609; 93,624 in 40 s | 8,677; 24,532 |

**Cost.** `RetryDetector` now also samples 1 in 64 enqueues of a stream that is retrying. A replay that follows retries is still throttled for its first seconds. The retry storms on real processes were not run again.

**Tests.** `RetryStormTest.suspendsAReplayOnlyWhileItsStreamHasRetriedRecently` and `endsTheSuspensionsOfAReplayThatFollowsRetriesAtOnce`.
