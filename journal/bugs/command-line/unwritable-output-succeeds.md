# Commands succeeded although their output was lost

**Found by** an independent tester (a model).

**How it showed.** `token rotate billing > FILE` on a full disk exited with 0, and nobody had the new secret.

**Cause.** `PrintStream` swallows write errors.

**Fix.** Every command that would succeed checks its standard output first, and otherwise exits with 1 and says that it has run. The old token's grace period leaves time for another rotation.

**Cost.** A pipe that closes early, as with `head`, can also give status 1.

**Test.** `UnwritableOutputTest`.
