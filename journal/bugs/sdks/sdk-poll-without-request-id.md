# The SDKs retried a poll without a request ID

**Found by** a review (a model) of both SDKs. If the response to a poll through `call` or `callAsync` was lost, its tasks waited until their leases expired.

**Cause.** The SDKs generated request IDs only for changes and repairs.

**Fix.** They also generate one for a poll, and for an extension with `allowShortening`, whose late copy could shorten a later lease.

**Cost.** The broker remembers such a poll's receipts for up to 5 minutes. Only that broker recognizes the retry, so after a move to another the leases still expire.

**Tests.** `ProducerTest` and `slow-links.test.js`.
