# TypeScript ignored a task's queue and parts of its predecessor

Found by an independent tester (a model).

**Symptom.** A task with `queue: "refunds"` was committed to the queue of the argument, and `after.contentDigest` had no effect.

**Cause.** The list of the API's fields lacked `queue` and `callId`, and nothing checked the fields of `after`.

**Fix.** They are refused. A `queue` that equals the argument is accepted, because programs pass one object for both.

**Cost.** A program that forwards a received task to another queue must drop its `queue`.

**Test.** `producer.test.js`: the invalid fields, and the refused step.
