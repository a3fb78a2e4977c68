# Interfaces, payload sizes and skews

## Problem

All tuning had used the Java SDK with payloads of 256 B. Nothing had timed unary gRPC, HTTP, large payloads or slow handlers. `bench` got
the workload field `api`, a completion latency, and `--case`, which runs many short cases in one warm JVM.

The figures below are indications from a shared VM with a load average of 45 to 70, with the servers on 8 cores. They compare values
within one run, or shares of a profile, because absolute times there varied threefold.
[Performance by interface](figures-of-0.4.md#interfaces) has the figures of an idle machine.

## A long poll held its tasks for four commits

Through the SDK, a task reaches its worker when its enqueue is acknowledged. With polls for up to 100 tasks it took twice as long, but
not with polls for one task. A poll pulled from up to four owners in turn. Each pull takes a commit, and the first tasks waited for the last.

| 5,000 tasks/s; median in ms | Enqueue | Dispatch | Ratio |
|---|---|---|---|
| SDK | 12.6, 9.4 | 12.5, 9.3 | 1.0 |
| gRPC, four pulls | 11.8, 9.9 | 26.2, 21.4 | 2.2 |
| HTTP, four pulls | 8.4, 10.3 | 18.3, 23.6 | 2.2-2.3 |
| **gRPC, one pull** | 4.8 | 6.4 | 1.3 |
| **HTTP, one pull** | 3.9 | 5.1 | 1.3 |

A poll that may wait now returns after its first productive pull. Its batches are smaller, so workers poll more often. A poll
without a wait still collects from four owners, because its caller asks for what is ready now.

Parallel pulls would keep the large batches, and were not built. A pull can exceed its byte limit by one task of 1.1 MB, so only three fit
into gRPC's default message limit of 4 MiB, and splitting the credits shrinks the batch when only one owner has a backlog.

## Every poll probed every owner

A probe makes sure that an empty response means that no task was ready. With a prefix and 400 owners, that is 800 messages per poll. This was
found by reading, and does not show with three brokers. With more than 8 owners, a poll that may wait now relies on announcements, as a
stream does, and probes only when its wait ends without a task. `ManyBrokersScenarioTest` counts the packets with 24 brokers. Small clusters
still probe at once, so that a poll need not wait for an announcement that went to another gateway; the limit of 8 is a guess.

## One check took almost half of the time of a large HTTP request

At 250 tasks/s of 256 KiB, `JsonReader.readBody` had 1,332 of a broker's 1,962 samples on its client threads. A stream of code points that
looked for unpaired surrogates had 869, and Jackson's copying of the string out of a `Reader` 382. With Guava's `Utf8.encodedLength` and a
parser on a char array, `readBody` had 252 of 1,075. Writing with the JDK's Base64 encoder took `JsonWriter` from 118 samples to 80.

## One system call per response, or two

Armeria consolidates flushes only during a read, and our responses come later. It flushed each gRPC response, and the headers and the body
of an HTTP/1 response separately. `FlushDeferral` flushes once after the responses that are queued together. At 12,000 tasks/s the share
of these flushes in the client threads' samples fell from 26% to 16% for gRPC, and from 25% to 19% for HTTP. The rest of the profile is
flat, and mostly in Armeria and Netty.

## Not changed

- **Netty's chunk size.** With 256 KiB payloads, creating and freeing 4 MiB chunks took 8-13% of the replicas' event loops. Chunks of 16 MiB
  (`-Dio.netty.allocator.maxOrder=11`) removed that, but those loops were at most a quarter busy, and neither throughput nor latency
  improved. They would cost 12 MiB more per thread.
- **Skews.** 2,000 queues with a Zipf exponent of 1.5, one key at 100 tasks/s, one partition without keys, and one ordering group of 200
  queues showed nothing above the noise at 5,000 tasks/s.
- **Slow handlers.** 120,000 leases held for 30 s through the SDK left the median dispatch latency equal to that of the enqueue.

## Open

On the idle machine, HTTP completed 24,000 of 25,000 offered tasks/s, but only 16,000 of 40,000. This was not profiled. One guess is the
generator, whose workers queue their polls behind their completions on 256 connections each; another is the cost of 3,840 connections that
each carry one call. Unary calls also need several seconds of load before the JIT has compiled them: the first 9 s at 10,000 tasks/s had
a dispatch p99 of 1.4 s for gRPC and 1.9 s for HTTP, with a cold generator and no broker warm-up.
