# The TypeScript SDK ignored unknown fields

Found by an independent tester (a model).

**Symptom.** A cancellation with the filter `ordering_key` cancelled the tasks of all keys, and a step with `runAt` ran at once.

**Cause.** The SDK copied only the fields that it knew.

**Fix.** `call`, and so every `admin` method, refuses any unknown field. A task or step refuses the fields of the API that it does not
support, in any spelling. Refusing all other properties was tried first, and broke the project's own scenario driver: TypeScript's types
allow an object with more properties, so programs pass them.

**Cost.** Such calls now fail with `INVALID_ARGUMENT`.

**Test.** `producer.test.js`: the invalid fields, and "a step with a field of a first task is refused".
