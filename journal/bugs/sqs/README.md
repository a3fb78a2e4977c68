# Bug notes: SQS

The SQS adapter. The [journal](../../README.md) lists the design decisions and the other subsystems.

- [`CreateQueue` reported a missing queue](creation-reports-missing-queue.md)
- [A broker of 0.4.0 could not shorten a visibility timeout](old-gateway-cannot-shorten-visibility.md)
- [A dead-lettered SQS message was reported as completed](dead-letter-reported-as-completed.md)
- [A handle expired with a visibility timeout of 0](handle-refused-after-zero-visibility.md)
- [A long poll applied a redrive policy that had been removed](long-poll-uses-removed-redrive-policy.md)
- [A native hand-out that no handler saw counted as an SQS receive](native-hand-out-counts-as-receive.md)
- [A queue that was created again had the deleted queue's SQS attributes](recreated-queue-has-cached-attributes.md)
- [A repeat was delivered after `DeduplicationScope` changed](deduplication-after-scope-change.md)
- [A repeated purge deleted later messages](repeated-purge-deletes-later-messages.md)
- [A retried release hid its message](retried-release-hides-message.md)
- [A successful purge left messages](purge-leaves-messages.md)
- [A task whose handler never started counted as an SQS receive](unstarted-handler-counts-as-receive.md)
- [An SQS action retained all its responses](sqs-action-retains-responses.md)
- [An SQS batch failed valid entries](sqs-batch-blames-valid-entries.md)
- [An SQS consumer got a step without its signal](sqs-step-lacks-signal.md)
- [An SQS listing exhausted the output budget](sqs-listing-exhausts-output-budget.md)
- [An SQS message that is replayed after a restore has another idempotency key](sqs-replay-changes-idempotency-key.md)
- [An SQS message with large attributes never reached its dead-letter queue](dead-letter-exceeds-header-limit.md)
- [An SQS response that was not completely written counted as a receive](unwritten-response-counts-as-receive.md)
- [Below the disk reserve, SQS refused repeats and blocked a group](sqs-below-disk-reserve.md)
- [Concurrent dead-letter moves closed connections without an answer](dead-letter-moves-close-connections.md)
- [One SQS request stopped the broker](unpaired-surrogate-stops-broker.md)
- [Signed requests of the AWS SDK for JavaScript were refused over HTTP/2](sigv4-authority-header.md)
- [SQS confirmed a deletion with a handle from before a restore](receipt-of-lost-task.md)
- [SQS dead-lettered messages that nobody had received](undelivered-message-is-dead-lettered.md)
- [The SQS identity of a message omitted its step](sqs-message-identity-omits-step.md)
- [Three faults of a receive that moves dead letters](sqs-receive-after-moves.md)
