# An asyncio worker lost its leases when handlers used threads

Found by an independent tester (a model).

**Symptom.** With a host name as the address, 29 of 32 handlers that waited in `asyncio.to_thread` were cancelled at the end of their leases.

**Cause.** aiohttp resolves names on the loop's default executor, which those handlers filled. Some versions also read a large body there.

**Fix.** The SDK resolves each name on a thread of its own, and streams a large body from the loop.

**Cost.** One short-lived thread per lookup, which aiohttp caches for 10 s.

**Test.** `test_host_name_is_resolved_while_the_default_executor_is_full`.
