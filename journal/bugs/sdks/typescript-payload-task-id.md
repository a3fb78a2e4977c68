# `getTaskPayload` broke the TypeScript client's connection after a restore

Found by an independent tester (a model).

**Symptom.** For any task created after a restore, the call failed at its timeout, and other calls of the client got unknown outcomes.

**Cause.** Such IDs exceed 2^53. `TaskPayload.task_id` was missing from the fields that are generated as strings, so decoding its frame
threw.

**Fix.** The field is a string.

**Cost.** `TaskPayload.taskId` changes from a number to a decimal string, like every other task ID.

**Test.** `grpc-link.test.js` reads the schema, and round-trips every unsigned 64-bit field above 2^53, except the request and queue IDs,
which count up from 1.
