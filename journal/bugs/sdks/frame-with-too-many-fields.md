# A Java frame exceeded the broker's limit on fields

Found by an independent tester (a model).

**Symptom.** Twelve valid batches with many short headers, and a task of another key, all ended as `OUTCOME_UNKNOWN`.

**Cause.** The SDK limited a frame to 1 MiB, and the broker to 262,144 fields.

**Fix.** A field has at least 2 bytes, so a limit of 500 KiB suffices, and nothing is counted. TypeScript already reckons 64 bytes per header.

**Cost.** A burst takes up to twice as many frames.

**Test.** `ProducerTest.keepsFramesOfSmallFieldsWithinTheBrokersFieldLimit`.
