# Holding refused enqueues in the SDKs

## Problem

A generator that started cold at 200,000 to 300,000 tasks/s completed about 100,000, although the servers had idle cores. Its profile showed the cause. After the first
refusals, every enqueue had its own backoff timer and was encoded, sent and refused again, and the garbage collector fell behind on those calls.

## Choice

A partition whose broker has refused an enqueue gets a window. Further enqueues wait in the SDK, oldest first, and each response returns permits: half of one for
a refused task, and slightly more than one for an accepted task. So the broker alone sets the rate, and it still sees enough refusals to recognize a lasting overload.

With the windows, the same starts caught up or leveled off at 240,000 to 370,000 tasks/s. These were single runs of a few seconds on an idle machine.

## Not solved

- At 390,000 to 440,000 offered tasks/s, 247,000 to 342,000 completed.

## TypeScript

The TypeScript SDK has the same windows. They replaced a scheme in which a new enqueue gave its turn to the oldest refused one, which kept one timer and one
encoding per try. Its gain there is tested in simulated time only, and was not measured on real processes.
