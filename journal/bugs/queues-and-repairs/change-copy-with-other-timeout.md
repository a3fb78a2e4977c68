# A copy of a change with another timeout was applied again

**Found by** an independent tester's (a model's) history checker.

**How it showed.** The retry of a resumption had less time left, and undid a later pause.

**Cause.** The change's ID was a digest of the whole request, including `timeout_millis`.

**Fix.** The digest omits that field.

**Cost.** During the upgrade, the copy of a change with `timeout_millis` that 0.4.0 has applied is not recognized. The SDKs never set it on a change.

**Test.** `LateCopyTest.changeWithAnotherTimeoutIsACopy`.
