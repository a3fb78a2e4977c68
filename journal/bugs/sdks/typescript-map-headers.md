# Headers in a Map were dropped

Found by an independent tester (a model).

**Symptom.** A JavaScript handler passed `task.headers` to `enqueueTask` or `continueWith`. The call succeeded, and the task had no headers.

**Cause.** `task.headers` is a `Map`, and the SDK copied only the properties of its argument.

**Fix.** `headers` can be a `Map`. Other collections, such as arrays and the `Headers` of `fetch`, are refused.

**Cost.** None.

**Test.** `producer.test.js`: "headers can be a Map", and the invalid headers.
