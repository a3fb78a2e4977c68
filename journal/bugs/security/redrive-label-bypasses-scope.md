# A label bypassed the scope check of a redrive policy

**Found by.** An independent tester (a model).

**How it showed.** A token for `cards-*` set the label `sqs:attribute:RedrivePolicy` through the native API. Another token's
receive then put its message into `payouts.fifo`.

**Cause.** Only the SQS adapter checked the target.

**Fix.** `Permissions` checks the label, for all interfaces. The core has no JSON parser, so every FIFO name that ends a JSON
string must be in the scope, and a scoped token may not use escapes.

**Cost.** None. Labels that were set before the upgrade stay in force, so review them with `ListDeadLetterSourceQueues`.

**Test.** `AuthorizationTest.requiresTheTargetOfARedrivePolicyLabelInTheScope`.
