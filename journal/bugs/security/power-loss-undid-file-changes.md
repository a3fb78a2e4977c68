# A power loss undid a revocation

Found by an independent tester (a model).

**How it showed.** On XFS, a power loss 3 s after `token revoke` brought the token back, and one after `cluster up` left `cluster.json` empty.

**Cause.** The directory of a replaced token file was not synced, and nothing of `cluster.json` or a certificate was.

**Fix.** `DurableFiles` syncs the content with its owner and permissions, the directory, and the parent of each new directory. All of those files use it.

**Cost.** Two syncs per file.

**Test.** `FileDurabilityTest`, which observes the syncs with the JDK's flight recorder.
