# A password in the user parameter was logged

Found by an independent tester (a model).

**How it showed.** With `?user=fenceq?password=P`, `;password=P` or `user=fenceq:P`, the password appeared in the broker's log.

**Cause.** All of it was sent as the role's name, which the server's error quotes.

**Fix.** The URL is refused, without quoting it, if any value other than a password includes `password=`, or if `user` has an unencoded `:`, `;`, `?` or `=`.
Filtering the log was rejected, because the server would still log the name.

**Cost.** A role's name with one of these characters must be percent-encoded.

**Test.** `DatabaseUrlTest.refusesMalformedUrlWithoutQuotingIt`.
