# An unwritable state directory hid a loss

Found by an independent tester (a model). A broker that could not write to its `--state-dir` logged one warning and confirmed 50 tasks. After a restart on a standby that lacked them, it served with 10 of 60.

**Cause.** The write's error was only logged, and the earlier file then passed for the last commit.

**Fix.** A commit whose file cannot be written has an unknown outcome, and every new session writes the file first. So a starting broker exits, and a running one loses its sessions, its readiness and its shards until the directory is writable.
A failed background sync is repeated before the next confirmation. Since the file now exists before the first commit, older files are deleted only after that commit.

Another tester blocked the write instead of failing it, and the broker kept its shards. It now sends no heartbeat once a write has taken 1.5 s.

**Cost.** A full or read-only state directory stops that broker. Each write statement has one more `stat` call, which was not measured.

**Tests.** `WitnessTest`: `leavesMembershipWhileStateDirectoryStalls`, `confirmsNoCommitWhileStateDirectoryIsUnwritable`, `ignoresDamagedFileAndRefusesUnusableStateDirectory` and `keepsOldFilesUntilFirstCommit`.
