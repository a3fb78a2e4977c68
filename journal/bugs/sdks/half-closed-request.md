# A half-closed HTTP/1 connection gets no response

**Found by** an independent tester (a model). After a complete request and `shutdown(SHUT_WR)`, none of 20 enqueues was answered, and 17 were applied.

**Cause.** The broker takes the end of input as the client's departure. TCP sends the same FIN for a half-close and for a close.

**Decision: unchanged, and now in the manual.** That FIN is how a waiting poll learns that its client has left. Ignoring it would lease tasks to
clients that are gone, hold up their keys for a lease, and count towards `maxAttempts`. The outcome of a request without a response is unknown, and a repeat is safe.
