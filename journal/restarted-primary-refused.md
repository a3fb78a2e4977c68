# A primary that restarted in standby mode was refused

Found by an independent tester (a model).

**How it showed.** A primary crashed, restarted on its own files in standby mode, and was promoted. Its running broker refused it permanently.

**Cause.** It has a new timeline and was no synchronous standby, like a promoted asynchronous one. Witnesses could not refute that verdict.

**Fix.** The verdict is withdrawn if a broker has run throughout, and the witnesses of all members find their last commits.

**What remains, and why.** If all brokers have restarted, only files are witnesses. After a power loss they can lack the same last commits as an asynchronous standby,
so accepting them could hide a loss. The server stays refused; backup and restore continues.

**Cost.** A refusal takes 5 s if a witness is missing. An asynchronous standby that has every witness's last commit is accepted too.

**Test.** `DataLossDetectorTest.acceptsPrimaryThatRestartedInStandbyMode`. `acceptsPrimaryThatRestartedInStandbyModeWithoutRunningClient` is the expected failure for what remains.
