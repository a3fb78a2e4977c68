# An empty token file ended the TypeScript lease thread

Found by an independent tester (a model).

**Symptom.** A worker started while the token file was being rewritten. From then on, no lease of the process was extended while a handler
blocked.

**Cause.** The thread read the token and authority files again for each worker, and ended at the exception.

**Fix.** It gets the client's credentials, and falls back to the previous token like the client.

**Cost.** None.

**Test.** `lease-thread.test.js`.
