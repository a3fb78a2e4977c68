# An error of the SDK counted as a task's failure

Found by an independent tester (a model).

**Symptom.** Once the main thread had returned, a Python worker dead-lettered 20 of 20 tasks without a handler call. A client with a host name then failed every request. If no thread could be started, Python reported the task as failed, and ran its handler later, without a lease and after its successors. By reading, Java failed such a task too.

**Cause.** Handlers ran on a `ThreadPoolExecutor`, which refuses calls from the end of the main thread on, and the worker took any exception around the handler for the handler's. aiohttp resolves names on another such executor.

**Fix.** A Python worker starts its own threads before its first poll, so a hand-out needs nothing that can fail. Starting them on demand was rejected, because Python 3.12 can refuse new threads once the main thread has returned. An exit handler stops the worker and joins them, as the executor did. Names are resolved on a thread of the SDK. Java releases the task for 1 s.

**Cost.** A blocking Python worker has `concurrency` threads even while it is idle.

**Test.** `test_worker.py`: the first three tests. `BlockingHandlerAdapterTest`.
