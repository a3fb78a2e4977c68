# Young rows

## Problem

A task has nine mutations, and seven of them cancel within about 20 ms. Each replica still indexed all nine in buffers of 64 MiB, and its writer then selected the two that remain.
At 170,000 tasks/s that took 5.5 µs per task over three replicas.

## Choice

A table per shard, in front of the buffers, holds the live puts of the latest commits. A delete removes its put there, and goes no further unless a filter says that an older put may exist.
One replica without a log took 2.17 µs per task for apply and the writer before, and 1.70 µs after.
