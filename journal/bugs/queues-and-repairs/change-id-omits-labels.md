# A change was taken for the repeat of another one

**Found by** an independent tester (a model), as a lead.

**How it showed.** Two `PATCH` requests with one `requestId` and different labels both succeeded, but the second changed nothing. So did an equal request of another token.

**Cause.** The change ID is a digest of the request without its labels, and without the token's name.

**Fix.** A second ID covers the name and the sorted labels, except for the values of the two timestamps that the SQS adapter sets in each try. The outcome's row keeps that ID; a request with another one gets a row of its own.

**Rejected.** Replacing the first ID: a copy that crossed the upgrade, or passed a gateway of 0.4.0, would apply twice.

**Cost.** Two additive fields, and 19 bytes per row. A change that a broker of 0.4.0 handled still matches by the first ID alone. A retry must use a token of the same name.

**Test.** `QueueLabelsTest`.
