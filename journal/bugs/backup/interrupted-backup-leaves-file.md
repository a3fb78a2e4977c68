# An interrupted backup left its partial file

**Found by** an independent tester (a model). After SIGTERM, `NAME.N.partial` stayed, with payloads in it.

**Cause.** A signal ends the JVM without running `finally` blocks.

**Fix.** The file is also deleted at exit. SIGKILL or a power loss still leaves it.

**Cost.** None.

**Test.** `InterruptedBackupTest`.
