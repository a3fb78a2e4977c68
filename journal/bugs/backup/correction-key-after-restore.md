# After a restore, a correction got the idempotency key of another payload

Found by an independent tester (a model).

**How it showed.** A payout was corrected twice after the backup, and the second payload was paid. After the restore, the repeat of that correction got the key of the first, so it could be paid again.

**Cause.** The key hashed the number of corrections.

**Fix.** It hashes a [digest of the payload](../../correction-ids.md), in the field that the SDKs of 0.5.0 read.

**Cost.** A gRPC client with the stubs of 0.5.0 sees that digest as `correction_count`. A corrected task's row has up to 20 more bytes.

**Test.** `CorrectionTest.keyDependsOnThePayloadAndNotOnTheCorrectionsThatARestoreHasUndone` and `workersOfRelease050DeriveTheSameKey`. `BackupOfEarlierReleaseTest` checks the key of a task that 0.5.0 corrected.
