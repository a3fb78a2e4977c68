# A task was pushed after go_away

**Found by** an independent tester (a model). A hand-out that was on its way when the broker got SIGTERM followed `go_away` on the stream.

**Cause.** The gateway sent `go_away` at once, while owners still held credits of the session.

**Fix.** `go_away` waits until the credits are back, for at most 200 ms. A later hand-out becomes a lease notice, which the worker can claim at any
broker.

**Rejected.** Waiting without a bound would keep workers at a broker that is cut off from the owners.

**Cost.** A worker learns of a stopping broker one round trip later, or up to 200 ms if an owner does not answer.

**Tests.** `GoAwayTest`.
