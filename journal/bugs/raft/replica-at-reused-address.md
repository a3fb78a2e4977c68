# A replica at a removed replica's address kept losing its connections

**Found by** an independent tester (a model).

**How it showed.** After `store replicas --add s3 --remove s2`, with s3 at the address of s2, the other replicas lost their connections to s3 eight times a second. After one more failure, large commits never finished.

**Cause.** Replicas keep calling a removed member. The caller rejects the wrong name only after the handshake, at which s3 had already replaced that caller's valid connection.

**Fix.** A connection replaces the previous one at its first frame. A caller waits 1 s after a wrong name, and logs it once.

**Cost.** A node that starts at an address which another has just left is called up to 1 s later.

**Test.** `PeerNetworkTest`.
