# A broker stayed on a refused former primary

Found by an independent tester (a model).

**How it showed.** After a failover, the old primary started again and the new one was restarted. The broker refused the old one, never tried the new one again, and advised a backup and restore.

**Cause.** A host became the first to try as soon as it accepted a connection, before the checks of the session.

**Fix.** It does so only after the checks, and after a refusal the next connection starts at the following host. The error says to stop a former primary.

**Cost.** None. A starting broker still exits at its first refusal.

**Test.** `DataLossDetectorTest.returnsToPrimaryAfterRefusingFormerPrimary`.
