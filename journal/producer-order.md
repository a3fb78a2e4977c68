# Call order in the producer

## Problem

The SDK must commit the tasks of one ordering group and key in call order, across queues and retries, and must stop a key
after a final failure. It knows a task's queue but not the queue's group, and `GetQueue` visits every partition, which is
too much for each of 40,000 queues.

## Options

| Option | Result |
|---|---|
| Look up each queue's group before its first enqueue | Not built: 40,000 lookups at start-up, each delaying an enqueue. |
| Order by key text alone | Not built: safe, but a key such as `account-7` would serialize, and suspend, unrelated groups. |
| Order by key text, and look groups up only when two queues meet on one key | Chosen. An unknown group is assumed to be shared, so a lookup only ever adds concurrency. |

## What a failure leaves behind

The simulation's producer repeats failed calls in their original order, and checks the commit order. Its buffer holds
only 4 calls in a third of the runs.

| Design | Seeds that reordered a key |
|---|---|
| A marker for each call that failed by itself; none for calls rejected behind it. A retry takes its marker's index. | 21 of the first 97. The retry of an unmarked call was appended behind the retry of a later call, to another queue, that the buffer had refused. |
| The same, but a marker behind another is dropped once a lookup shows that they share a group | 5 of the first 318, and 20 of the first 206 after an attempt to repair it. A marker could be dropped after the one that covered it had been retried. |
| A marker for every failed call, until the key's suspension ends | 0 of 30,000. |

The wrong guess was that rejected calls need no memory. The last design is right whatever is known about the groups, and
is shorter. It costs memory while a key is suspended, so it is limited to 10,000 rejected calls per key (then only a resume
helps) and 500,000 markers per client (then all keys are suspended).

## Speed

An indication only, from a shared machine, against a stub broker that answers at once: two producers and two workers on
4 event loops ran 1.1 million enqueues/s and 650,000 tasks/s together, on 4 cores. 6,000 workers with a connection each
connected in 3 s and used 128 MB of heap and no further thread; at 23,000 tasks/s, one task per frame, they used 2 cores.

## A key that another client has resolved

A service behind a load balancer often retries a failed call on another instance, and the first kept its key suspended. Repeating the enqueue by itself would create a task that the
caller was told had failed, and needs the payload. So a marker keeps a content digest, and the next call of its key asks `GetTask` for it, which a token for `produce` may do.

Calls that were only rejected must be committed too. After its own retry an application knows that it is replaying; after a lookup it does not, and a later call would overtake them.
Removing each marker as soon as its task is found would break a replay of all failed calls, whose first call would then queue behind the second's marker.
The simulation found the same fault after the suspension had ended, so the client remembers up to 100,000 such tasks and answers each one's repeat as a duplicate.
The markers of this entry are now called failed positions, and [the predecessor check](predecessor-check.md) has simplified those repeats.
