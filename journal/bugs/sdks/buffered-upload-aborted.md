# Python and Go aborted a slow upload behind a proxy

**Found by** an independent tester (a model), as a regression of the [fix for load balancers](silent-connection-behind-load-balancer.md).

**How it showed.** A proxy accepted a task of 1 MiB at once, and forwarded it at 440 kbit/s. Both SDKs aborted it after 7 s, sent it again, and failed at the call timeout of 30 s.

**Cause.** A buffered upload and a lost broker behind a load balancer look alike: an accepted body, no response, and probes that succeed on other connections.

**Fix.** They differ in the link's rate. After 3.5 s without a response, a request of over 32 KiB sends an empty batch of 32 KiB on a new connection, and extends its timeout by the transfer time that this predicts.
On a fast link that is a fraction of a second. With a real broker and that proxy, the enqueue took 26.6 s in Python and 26.3 s in Go, and was sent once.

**Rejected.** Interim responses of the broker would be exact, but HTTP proxies need not pass them on. `/healthz` answers before it has read a body.

**Cost.** One refused request of 32 KiB, and new connections, for each large request that takes over 3.5 s. If the probe takes over 3.5 s itself, the upload is still sent twice. That happens where all connections share one buffer, as in a tunnel, and `test_upload_that_a_tunnel_buffers_is_sent_once` expects it.
A second tester showed that the probe counts its round trips as transfer time, which is a [known issue](../../../docs/known-issues.md#other). Subtracting an empty probe was not tried.

**Tests.** `test_upload_that_a_proxy_buffers_is_sent_once` and `TestUploadThatProxyBuffersIsSentOnce`. The former's stub had delayed only the first request, which no link does. It now delays each by its size, at the real timeouts.
