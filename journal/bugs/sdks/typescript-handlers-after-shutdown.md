# The TypeScript worker started handlers after `shutdown()`

Found by an independent tester (a model).

**Symptom.** With handlers that block the event loop, 10 of 16 started after the call, and 5 tasks stayed leased.

**Cause.** An attempt that waits for the event loop already counts as running, so the shutdown did not release it.

**Fix.** Such an attempt is released when its turn comes in a stopping worker.

**Cost.** None.

**Test.** `slow-links.test.js`: "a shutdown releases the tasks whose handlers wait for a blocked event loop".
