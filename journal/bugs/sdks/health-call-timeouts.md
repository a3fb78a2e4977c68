# Health and reflection calls had no timeout

**Found by** an independent tester (a model). 6,000 incomplete health calls without a token were still open after 125 s, and every valid enqueue of
20 KB got `OVERLOADED`.

**Cause.** These calls share the code of `OpenStream`, which disabled the call timeout and checked for stalls only when it sent a message. They also
charged the input and output budgets of authenticated calls.

**Fix.** Only `OpenStream`, and a health `Watch` whose request is complete, have no call timeout. A timer checks for stalls. Calls without a token use
[their own budget](../overload/client-port-memory.md). An answered call whose request never ends is reset at its timeout.

**Cost.** A reflection stream ends after 90 s, so a tool that keeps one open must open another.

**Tests.** `Http2HandlerTest.endsIncompleteHealthAndReflectionCalls` and `resetsAnsweredCallWhoseRequestNeverEnds`.
