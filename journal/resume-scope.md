# The scope of a resume

## Problem

The SDKs have two algorithms for call order: Java and TypeScript keep a position per task, and Python and Go a queue of calls per key. Each had its own random test.
That of Java resumed every queue of a group at once, and that of Python and Go never resumed. An independent tester (a model) found that a resume reordered a key in all four:
[Python and Go](bugs/sdks/resume-let-waiting-call-overtake.md), [Java and TypeScript](bugs/sdks/resume-left-successor-first.md).

## The rule

A resume fails every call that waits behind a failed task, and then gives up the failed tasks of its queue's group. The result must not depend on whether the client
has cached the groups. That is the hard part, because a client looks a group up only when two queues meet on a key, and an outage fails those lookups too.

| For a failed task whose group is unknown | Assessment |
|---|---|
| Keep it, as Java did | In the same group, the refund stays in first position, and the error advises repeating it before the corrected charge. |
| Give it up if it failed behind the resumed task, as Python did | In another group, its successor can overtake it, although nobody resumed that group. |
| Give it up always | The same, and a resume of any uncached queue would end every suspension of the key. |
| Block the resume until the lookups end | A resume returns at once, and must work in an outage. |
| Demand a second resume | Safe, but a documented procedure would work only with a warm cache. |
| Keep the resume pending at that task | Chosen. |

A task with a pending resume blocks its successors and its own repeats. When the groups are known, the resume is applied or dropped. A repeat in between raises one more question:
it keeps the old position if the resume is dropped, and needs a new one if it applies. So the pending resume notes the first such call, and then moves the task there.

A lookup can also be refused, mostly because the queue's name was misspelled. That group never becomes known, so the resume then applies to exactly the tasks that followed one that it gave up.

Python and Go record a failure only when its call has its turn, which keeps the failures in call order. So their resume marks the calls behind a failure, and a marked call fails at its turn.
Putting the resume itself into the key's queue was considered and not built: it could not tell a failure before the resume from that of a request which was in flight meanwhile.

## The test

`CallOrderModel` states the rule with all groups known, and is also the broker's state. `SdkCallOrderModelTest` runs 150 seeds of 30 steps through each SDK's driver, over a stream or HTTP.
Each seed has its own queues, and switches outages of lookups and of all requests on and off. The `traceparent` of a task names its call, so the broker knows which call a request belongs to.

The test runs in real time, so the model permits a timeout of any call. It resumes only when it has seen the first position fail, because only then is it certain which calls the resume meets.
It has no missing queues, restores or limits. Each SDK's unit tests cover those.

## Cost

A resume that meets an unknown group causes up to one lookup per queue. An enqueue without a failure does no further work.

The first version of Python and Go checked all failed tasks of the key for each call. In Python, rejecting 12,000 calls then blocked the event loop for 7.8 s, against 3.0 s before.
They now look groups up only when the first conflict needs them, which takes 0.4 s (one run each).
