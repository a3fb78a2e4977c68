# The Java SDK logged its token after the logger factory was replaced

The journal admitted it, and a reader of the journal (a model) listed it.

**Symptom.** At `DEBUG`, gRPC's frame log had the token and the payloads again, if the application had set its own factory for the shaded Netty.

**Cause.** The filter was installed once per process.

**Fix.** It is installed before each connection, unless it is still in place. A replacement in the instant between that check and the connection's start still escapes it, for that connection.
That case ended with the SDK's [own HTTP/2 client](../../client-http2.md), which has no frame logger.

**Cost.** None.

**Test.** `FrameLogTest`.
