# A hand-out that is lost with its broker waits for its lease (open)

The manual admitted it, and a reader of the manual (a model) listed it.

**Symptom.** If a Python or Go worker loses a poll's response together with its broker, the tasks wait for their whole leases, and the expiry counts toward `maxAttempts`.

**Cause.** Only the broker that served a poll knows its leases. An owner cannot tell a lost hand-out from one that a handler is running.

**Fix.** None yet. These were designed and not built:

- Poll with a short lease, and extend it. The expiry would still count, and a failover would cancel handlers that today survive it.
- Derive the poll's session ID from a value of the client, so that another broker can ask the owners for notices and release those leases, as for a stream.
  A proxy that repeats a request would then give two brokers the same session. One of them could release a task that the other has delivered, and two handlers would overlap.
  A safe form needs the notice to name the gateway of the lease, and the simulation to repeat polls in that way.

**Cost.** None.

**Test.** `LostPollResponseTest`, which is expected to fail.
