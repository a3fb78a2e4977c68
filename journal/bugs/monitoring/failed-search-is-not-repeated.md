# The dashboard never repeated a failed search

**Found by** an intermittent failure of a browser test.

**How it showed.** On a loaded machine, a search did not open the key's page within a minute. Pausing the store nodes for 240 ms at a time, for 6 s, gave the same failure.

**Cause.** A search awaits 32 commits in sequence, within the call timeout of 5 s, so it fails with a retryable error while a commit takes more than about 150 ms. Every other page recovers at its next refresh, but the search page had none.

**Fix.** The search page loads again after a retryable error. The browser tests also repeat their own API calls after such an error, and now fail on any other error of a batch's entry.

**Cost.** A visible tab repeats a failing search 2 s after each failure. A search still cannot succeed while commits are that slow.

**Test.** "repeats a search that has timed out" in `browser-tests/dashboard.test.js`.
