# Releasing a commit's results

## Problem

At 170,000 tasks/s, a profile of an idle cluster showed 40 µs per task: owners 10.5, gateways 6.5, the store's group threads 7.6, its writer 4.4, applying 3
and the archive 2 to 5. Results were already encoded when they were decided, but a confirmation still visited one call object per response and every row
of the commit. Those objects were written a round trip earlier and had left the cache.

## Changes

- An `AnswerRun` stands for consecutive responses with the same gateway and listeners. It holds their totals, so the commit releases them with one copy.
- A confirmation releases only the rows that are not pinned, and a leased task refers to its ordering key directly.
- Each thread has its own metrics, and the requests that a gateway has sent are kept in a ring in the order of their IDs.

Together they lowered the confirmation from 1.72 to 0.88 µs per task in a profile on a shared machine. They were not measured one by one.

Later changes removed a buffer and several iterators per task, and draw receipts' secrets from AES in counter mode. Before those, a task allocated
5.5 kB in the owner and 2.2 kB in the gateway. Their gain was not measured by itself.

## Not built

Tasks and ordering keys are still objects, not slots of primitive arrays. All broker threads together take about 15 µs per task at 330,000 tasks/s, and a
prototype with slots and few features takes 3 µs.
