# The log's encoding and entry interval

## Problem

LZ4 took 1.5 µs per task on the leader's event loop, which was the cluster's limit, and left 470 B per task and replica.

## Choice

Each mutation is stored as its difference from the last one of the same kind, table and length, and a digest that it shares with another is a reference.
On a real log of `peer-wide` with 768 B per task, that takes 0.65 µs and leaves 420 B, against 1.15 µs and 468 B for LZ4.
