# `rate-limit delete` asked for no confirmation

Found by an independent tester (a model).

**How it showed.** It deleted at once, and refused `--yes`.

**Cause.** The command lacked the confirmation that other deletions have.

**Fix.** It asks, or takes `--yes`.

**Cost.** Scripts must add `--yes`.

**Test.** `ApiCommandTest` deletes a rate limit with and without `--yes`.
