# The retry of a full batch was refused as too large

**Found by** a developer (a model), by reading.

**How it showed.** In tests, a batch just below 4 MiB was accepted, and its retry got `PAYLOAD_TOO_LARGE`, although the first try may have been applied.

**Cause.** A retry adds `ageMillis` to each task. The broker and the Java SDK counted those bytes.

**Fix.** The broker measures a batch without the ages, and the Java SDK's own limit is 64 KiB higher.

**Cost.** None.

**Tests.** `RequestAgeTest.agesDoNotCountTowardTheSizeLimitOfABatch` and `ProducerTest.retriesBatchThatItsAgesTakeBeyondTheSizeLimit`.
