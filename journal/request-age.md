# An enqueue is judged by the time of its first try

## Problem

A task key was a duplicate only if it was within its retention when the owner decided. A try can be decided a minute after the call was made: an SDK retries, an upload is slow, or a
large request crosses a slow link between brokers. A charge that was repeated 5 s before the end of its retention then ran again, behind its refund.
The earlier rule refused a request whose delay came near the whole retention. That protects a first try from its own retries, but not a repeat near the retention's end.

## Options

These were compared by reasoning, not measured.

| Option | Result |
|---|---|
| Refuse a request if any task key of its partition has expired since its first try | In a busy queue one always has, so no retry would ever succeed. |
| Lengthen every retention by the longest delay | A call that is made after the retention would be confirmed as a duplicate, and never run. |
| Keep only the hashes of expired keys for longer | A false positive of the filter would refuse a new task for good. |
| **Store the row for a grace period, and compare its end with the request's first try** | Chosen. It is exact in both directions, and needs no new field in a row. |

## Design

The owner adds up the age that the client states, the time for which a broker held the headers, the delay of the stream, and the time since the gateway began the call, which follows from the call's deadline.
Each part is an upper bound on one clock. Shard time never runs fast, so subtracting the age gives a time no later than the first try. The brokers' part can be [far too high](bugs/tasks/duplicate-by-length-of-pause.md), so the owner refuses a try whose answer depends on more than 250 ms of it.

The time since the gateway began the call enforces `timeout_millis`, at the one place where an enqueue is decided. No hop or queue can then restart it. The gateway itself refuses an enqueue that a pause of its own may have outlasted.
The first version also counted the stream's delay. That is only an upper bound: in one of 600 simulated seeds, a client that had paused at its stream's start and whose clock drifted had every enqueue refused, for good.

`CallOrder.age_millis` also asks for a refusal after a restore, which a task without an ordering key does not need. Such tasks state `retry_age_millis` instead.
**Each task of a batch states its own age.** The request's age is that of its oldest task, and once [made a new task a duplicate](bugs/tasks/duplicate-by-age-of-other-task.md). It is now only an upper bound, and the owner refuses a task whose answer depends on it.
The check against a restore still has one age per request, so the Python and Go SDKs combine only calls of the same 100 ms. Sending a younger call again [reordered tasks](bugs/sdks/python-and-go-resend-committed-batch.md).

**The grace period is a 24th of the retention, and at least 5 minutes.** Five minutes cover an SDK's call timeout of 30 s, an upload of 90 s and a transfer of 60 s together. A try that brokers have seen delayed for longer is refused.
So is a call that is older than the grace period and finds no row. With a constant 5 minutes, such a call [created its task again](bugs/tasks/retry-after-grace-period.md).

## Requests without an age

A unary request that the network delays before its headers arrive has the same bytes as a call that is made later, which must create a task. So has a plain retry from before a restore. No rule at a broker can separate them.
The AWS SDKs number their tries, but state no time since the first. A second try whose first was lost before a restore equals one whose first was lost a moment ago, and their timeouts and backoff are the application's to set. The only sound rule would
refuse every retry for ever after a restore. A client that can send headers has the fix: it states its age, and [the history IDs that it knows](bugs/backup/delayed-http-enqueue-overtakes-replay.md).

## Cost

A finished task's row and filter entry stay for the grace period. That is 4% more at the default retention, 8% at the hour of an SQS queue, and doubles them at a retention of 5 minutes. Rows that 0.5.0 wrote have no grace period.
A slow unary enqueue is copied once. The effect on throughput was not measured.
