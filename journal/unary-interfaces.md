# The cost of HTTP, unary gRPC and SQS

## Problem

The [flat path](flat-gateway.md) made streams cheap, and the default fell to one client thread per three cores. The other interfaces were to
carry 100,000 tasks/s over HTTP and 150,000 over SQS on 12 cores.

## Method

One broker with an in-memory store, and a closed-loop client in the same JVM, on loopback. Each round enqueues 128 to 240 tasks (8 to 20 large ones), leases them
and completes them. Compilation is synchronous (`-Xbatch`). Times are the client threads' CPU per task, as the minimum and the median of 15 windows.
**The machine's load average was 90 to 200 on 32 vCPUs.** Equal runs differed by up to 50%, so a change's gain comes from the profiles of two simultaneous runs, and
from allocation, which repeats within 1%. No rate was measured.

| Interface | Payload | CPU (µs) | Allocation |
|---|---|---|---|
| Stream, one request per task | 256 B | 4.0, 5.6 | 2.7 kB |
| Stream, `EnqueueTasks` with 200 keys | 256 B | 5.2, 6.5 | 6.9 kB |
| Unary gRPC | 256 B | 23, 39 | 16.5 kB |
| SQS in batches of 10 | 256 B | 26, 36 | 21.9 kB |
| The same, signed | 256 B | 30, 34 | 27.7 kB |
| HTTP | 256 B | 36, 56 | 24.2 kB |
| Stream | 256 KiB | 466, 535 | 2.2 MB |
| HTTP | 256 KiB | 1,183, 1,258 | 3.0 MB |
| SQS, signed | 64 KiB | 672, 807 | 0.8 MB |

In `bench/measure.js`, the TypeScript SDK took 24 µs per enqueue and 19 µs per handled task at 256 B, and 3.1 and 2.9 ms at 1 MiB. Its profile is flat apart from garbage collection, and it was left unchanged.

## The worst gap is the number of threads

At 36 µs, one client thread carries under 28,000 tasks/s over HTTP, so three brokers with four cores each cannot reach either target while
half of their cores are idle. The kernel takes two fifths of that time, for two reads and two writes per task. No change of the code makes one thread enough.

| Option | Verdict |
|---|---|
| More client threads for all connections | Streams become dearer, because each thread has its own wake-ups and frames, and a smaller share of the limits. |
| Threads that only decode HTTP, and pass requests to a gateway | Not built. It adds two hand-offs per call, and a connection's protocol is unknown when it gets its thread. |
| Moving connections by load | Not built. Timers and memory accounts belong to a connection's thread. |
| **Further gateways that get connections only while many are HTTP/1** | Chosen (`ClientThreadSelector`). An HTTP/1 client needs a connection per concurrent call, so their number follows the load. Streams stay on the first threads, with unchanged limits. |

The HTTP threads' shares of the gateways' limits are additional, so the sum of those limits can be 5/3 of what it was. Unary gRPC has few connections, and still needs
`--client-threads` for high rates. **The gain in throughput is not measured.**

Two brokers and three replicas ran HTTP (even, Zipf, a hot key, 600 workers with one slot, and 256 KiB), gRPC and SQS at up to 3,000 tasks/s, without a violation.
Each broker's client thread used 12 s of CPU, and its two HTTP threads 9 to 10 s each.

## A poll shared its tasks

An owner gave each pull four tasks in turn. When several gateways answered one announcement, each poll ended with four tasks, and its consumer paid a receive and a
deletion for them. More gateways would have made that worse. Such a poll now keeps its turn: of 12 tasks, two polls for 10 get 10 and 2 instead of 8 and 4. The price is that a worker
that asks for more tasks than it can start delays them, as it already did when it was the only one to answer.

## Smaller changes

µs per task in the profiles. The whole profile of the later run was 9 to 27% lower, partly by noise, so a smaller difference means nothing.

| Change | Load | Before | After |
|---|---|---|---|
| The signing key of SigV4 is derived once per secret and scope | SQS, signed | 3.38 | 1.22 |
| The idempotency key is hashed from one array | SQS | 0.97 | 0.28 |
| A message ID comes from the thread's generator, without a shared lock | SQS | 0.48 | 0.15 |
| A send's result builds no `LeasedTask` | SQS | 0.69 | 0.24 |
| A subrequest is written without a copy of its message | HTTP | 1.25 | 0.85 |
| Routes are compared from their last segment | HTTP | 0.90 | 0.67 |
| A body's characters are checked in a counted loop | SQS, 64 KiB | 168 | 50 |
| A text payload is encoded from the parser's array, which also finds unpaired surrogates | HTTP, 256 KiB; the whole parser | 450 | 278 |

Together, allocation fell from 27.7 to 22.8 kB for signed SQS, and from 24.2 to 22.8 kB for HTTP. The CPU time of whole runs with small payloads did not
change beyond the noise: 30 and 34 against 32 and 34 µs for SQS, and 54 and 69 against 51 and 68 µs for HTTP.

## Wrong guesses, and what remains

- That the parsed path was the gap. In the gateway it costs an `EnqueueTasks` batch 1 µs per task more than the flat path, and about 5% of an HTTP task. Unary calls still take it.
- That the compiler would remove a search for surrogates in a Latin-1 string. The loop took 272 µs for 256 KiB, against 243 for Guava's check.
- Writing JSON takes 3.4 µs per SQS message and 5.6 µs per HTTP task, through reflection. Parsing a signature's headers takes 27 µs per call. The two MD5 digests take a fifth of a large SQS message's time.
- An SQS send reads three rows per message that no filter covers: two deduplication windows, and the record of a discarded task key.
- A polled task takes three commits. A task of 256 KiB is allocated about eight times at the gateway, and as often at its owner, also on a stream.
- The cost of skewed loads is unknown: at 3,000 tasks/s, the fixed costs hid it.
