# A handler that had not done its work completed its task

Found by an independent tester (a model).

**Symptom.** Python completed a charge whose handler raised an exception with a length of 0, and then ran the refund. TypeScript completed a task whose handler was a generator function, of which no line had run.

**Cause.** Python tested the exception's truth value. TypeScript took any returned value for success.

**Fix.** Python compares with `None`. TypeScript fails the attempt if the handler returns a generator, as Python already did.

**Cost.** None.

**Test.** `test_error_decides_the_outcome`, and `worker-session.test.js`.
