# The outbox as a library

**Problem.** The outbox was an example to copy, and independent testers (models) found four faults in it.

| Fault | Cause |
|---|---|
| A transaction failed at its 12,783rd account. | Each account took an advisory lock, and those live in a fixed table in shared memory. |
| Behind 20,000 rows of one account, another waited 61 s. | The relay read by ID, and sent one row of a key per round trip. |
| Two relay threads with one client reordered rows, or a corrected row stayed suspended. | One thread's `resumeOrderingKey` lifted the suspension that protected the other's rows. One row per round trip was the fix for that. |
| A restore could not be followed by a replay. | Relayed rows were deleted. |

**Design.**

- A row of `fenceq_outbox_keys` is the lock of a key. `ON CONFLICT DO UPDATE ... WHERE false` locks it without a new version. Inserting and deleting it in one transaction would need no cleanup, but
  was rejected without a test, because each further task of that key would scan all its dead index entries.
- The relay reads pages in the order of key and ID, and continues after the page's last key. That is a round robin without a table of ready keys.
- The relay owns its client, and resumes a key only when none of its calls is in flight. So it can send 1,000 rows of a key at once. A lock keeps other relays idle, but order does not depend on it.
- Failures are stored in the row, so the relay keeps no state per failed key. A row that has failed is sent alone, because the SDK's atomic batches also refuse the valid rows before a bad one.
- Relayed rows move to a second table, so the index of pending rows stays small.

**Measured.** The method is in [the manual](../docs/outbox.md#speed); these runs had 4 busy vCPUs. Each figure is a run of 200,000 rows with as many keys.

| Version | Rows/s | CPU of the relay's database session (s) |
|---|---|---|
| A plain index on key and ID | 22,204; 18,726; 19,079; 20,868 | 3.0; 9.0; 9.3; 7.7 |
| The index is partial, with a condition that always holds | 32,256; 48,912; 55,356; 42,638 | 2.1; 2.2; 2.2; 2.9 |

The cost rose after the table had first been emptied. The guess was that the planner then looks IDs up by scanning that whole index; the condition rules this plan out, and the plans themselves were not captured.
The two versions were not timed alternately, and the machine was busy.

One key then reached 31,000 to 33,000 rows/s. The manual's later runs, on saturated CPUs, miss the goal of 30,000 for one key and in a JVM's first run.
The SDK's pipelining was suspected, and is not the cause. Three alternating JVMs each relayed one key three times; their last runs reached 24,226, 25,977 and 26,706 rows/s with it, and 20,967, 25,885 and 25,307 without.

**Tests.** `OutboxTest`. The testers' four scripts compiled the example, so they were adapted to the library's calls, with the same checks.
