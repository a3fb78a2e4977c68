# Python repeated a PUT or DELETE after a lost response

Found by an independent tester (a model).

**Symptom.** An applied `DELETE` returned `QUEUE_NOT_FOUND`, and a repeated `PUT` undid a later change.

**Cause.** aiohttp repeats these methods once after a disconnection, below the SDK's own retries.

**Fix.** The SDK's connector gives each request one connection. aiohttp's own switch is a private attribute. The connector also knows whether a request ever had a connection, which now decides between `UNAVAILABLE` and `OUTCOME_UNKNOWN` instead of the exception's type.
Without the hidden repeat, a `GET` more often has a try with an unknown outcome. A read applies nothing, so Python and Go now report its last answer, as Java does.

**Cost.** A change that meets a connection which the broker has just closed now ends as `OUTCOME_UNKNOWN`.

**Test.** `test_change_is_not_repeated_after_a_lost_response` and `test_read_reports_the_answer_after_a_lost_response`, and the same for Go.
