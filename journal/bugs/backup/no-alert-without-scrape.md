# A dead follower raised no alert with the manual's certificates

Found by an independent tester (a model).

**How it showed.** The manual's certificate for commands names no host, so Prometheus never scraped the follower. Its death raised no alert.

**Cause.** The rule needed at least one sample of the follower's own metric. It also ended a day after the last one.

**Fix.** It also fires for a job that is named after a backup, follower or standby, is down, and has no sample. The manual names the jobs, and issues a certificate with the address.

**Cost.** The rule depends on the job's name. A rule for every job would fire for the user's other targets.

**Test.** `monitoring/alerts.test.yml`.
