# An SQS response that was not completely written counted as a receive

**Found by** an independent tester (a model).

**How it showed.** A link was reset during two responses of 1 MB. The charge was dead-lettered without a delivery, and its refund ran.

**Cause.** The [confirmation of a receive](undelivered-message-is-dead-lettered.md) was sent when the exchange ended with any response, also after a failed write or an error response.

**Fix.** It is sent only when the write of a response with status 200 has succeeded. A response that is lost beyond the broker's socket still counts, as in Amazon SQS.

**Cost.** None.

**Test.** `reportsSuccessOnlyForCompletelyWrittenResponse` in `Http1HandlerTest` and `Http2HandlerTest`.
