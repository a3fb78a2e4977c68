# Opening streams in bulk delayed other calls

Found by a developer (a model). While 150 connections with a valid token each opened 1,000 streams, another client's enqueue took up to 7.1 s.

**Cause.** `ReadThrottle` ended with a connection's first authenticated call. Each iteration of the event loop read every connection, and one read can open thousands of streams.

**Fix.** Streams count towards `ReadThrottle` on every connection. During a flood, input is decoded in slices of 1 KiB, and a paused connection keeps the rest of its read, which
is charged to its memory budget. The slowest enqueue then took 0.7 s (one run each, on a busy machine).

**Cost.** Connections that open more than 8 streams at once together get half of their thread's time. For 1 s after such a pause, that thread copies its input once more.

**Test.** `Http2HandlerTest.opensAFloodOfAuthenticatedStreamsInTurnsOfOneSlice`.
