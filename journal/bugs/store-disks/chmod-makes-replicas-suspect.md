# `chmod -R` made intact replicas suspect

Found by an independent tester (a model). After it ran on two replicas and they restarted, the store waited for `store recover`.

**Cause.** A marker's identity included its change time.

**Fix.** `FileIdentity` uses the birth time. The change time that 0.4.0 saved for a new file is its birth time, so the record keeps its format.

**Cost.** Where the JVM or the file system reports no birth time, the change time and its false alarm remain, because the alternative would miss copies.

**Test.** `ReplicaIntegrityTest.staysIntactAfterAChangeOfPermissions`.
