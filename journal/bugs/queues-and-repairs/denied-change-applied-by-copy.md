# The copy of a denied change was applied

**Found by** the developer who fixed [the refused split](refused-split-applied-by-copy.md), and kept as a known issue.

**How it showed.** The pause of an ordering key got `PERMISSION_DENIED`. The token's scope was widened, and a delayed copy then paused the key.

**Cause.** A gateway denies a request without the store, and the check of a key's whole group ran outside the step that records an outcome.

**Fix.** The gateway stores the denial in the catalog, under the ID of the step with which every copy begins, and answers afterwards. Its other refusals need no record: a copy of an invalid request is invalid too, and a retryable error invites the copy. An `UNAUTHENTICATED` remains unrecorded, because an unknown caller must cause no write.

**Cost.** A denied change with a request ID takes a commit, and gets `UNAVAILABLE` during an outage. Any valid token can cause that write, so a gateway makes one a second after a burst of 1,000, and answers `OVERLOADED` beyond.

**Tests.** `RecordedOutcomeTest`: `deniedPauseOfAKeyStaysDenied`, `changeThatTheGatewayHasDeniedStaysDeniedOnlyForItsToken` and `floodOfDeniedChangesIsRefusedWithoutRecords`.
