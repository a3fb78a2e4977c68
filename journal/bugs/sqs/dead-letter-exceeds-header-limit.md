# An SQS message with large attributes never reached its dead-letter queue

**Found by** a model, by reading; then reproduced with boto3.

**How it showed.** With `maxReceiveCount` 1, a message with 64 KiB of attributes was delivered in 5 of 5 receives, and held its group.

**Cause.** The move adds the header `sqs:sourceQueue`, so the copy exceeded the limit on headers and was refused. The same held for a native task with 64 headers.

**Fix.** That header counts toward neither limit, if its value is no longer than a queue name. A lower limit for sends would have refused valid messages, and not helped stored ones.

**Cost.** A task's headers can be 270 bytes larger.

**Test.** `SqsDeadLetterTest.movesAMessageWhoseAttributesReachTheSizeLimit` and `movesANativeTaskWithTheMostHeaders`.
