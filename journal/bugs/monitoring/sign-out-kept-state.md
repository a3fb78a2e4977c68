# A repair continued under the next user's name

**Found by** an independent tester (a model).

**How it showed.** After "Sign out", a bulk repair went on with the next token: 2,500 of 3,000 histories named a user who had confirmed nothing. Notices and the search text stayed too.

**Cause.** Each request read the current token, and signing out removed nothing else.

**Fix.** Every change of the token aborts the pending requests, and with them the loops that await them. That includes a sign-in after a revocation. Signing out clears the page, its URL, the notice and the search text at once, without waiting for a broker. It says that a repair was stopped, but names no queue.

**Cost.** A page of a repair that a broker has already received is still applied, under the name of the user who confirmed it. A web page cannot erase the browser's history, whose URLs contain keys.

**Test.** The browser test "ends a repair at sign-out…".
