# Python and Go enqueues failed behind a load balancer

Found by an independent tester (a model).

**Symptom.** With one address and one of two brokers silent, about half of the batches of 1 MB failed after 30 s. With 32 idle connections to that broker, a small enqueue failed too.

**Cause.** Silence is judged per address, so responses on other connections suppressed the probe. The try's own timeout allowed for 32 KiB/s, which exceeds the call timeout from 0.75 MB on. Each retry and probe then took another idle connection to the lost broker.

**Fix.** The timeout of 7 s restarts whenever the socket accepts more of the request, and any timeout discards the idle connections. A proxy's buffer can hide a slow upload, so for a minute after one that took 7 s, the old allowance applies.
`Expect: 100-continue` was rejected, because it misses a broker that is lost during the request.

**Cost.** Behind a proxy that buffers over 7 s of a slow link, the first large request is sent twice. Another tester showed that the call then fails if one transfer needs over 23 s of its 30 s, where 0.5.0 succeeded.
That [has been fixed](buffered-upload-aborted.md).

**Test.** `test_large_request_leaves_the_connections_to_a_lost_broker`, and the same for Go.
