# Arguments of a wrong type in the TypeScript producer

Found by an independent tester (a model).

**Symptom.** A `bigint` task key or a numeric ordering key did not suspend the key, and the first made `close()` hang. An undefined queue
ended the process at the key's next call.

**Cause.** A refused call kept its unchecked values in its marker, where `JSON.stringify` and `Buffer.byteLength` threw in the middle of a
state change.

**Fix.** `prepareTask` never throws, and returns only strings. An invalid key stands for its text, so the corrected call takes its position.
An invalid queue belongs to every group. `enqueueTasks` with another argument than an array suspends the keys in it too.

**Cost.** None.

**Test.** `producer.test.js` tries each invalid value twice, alone and in a batch. `producer-order.test.js` mixes invalid calls into half of
its histories.
