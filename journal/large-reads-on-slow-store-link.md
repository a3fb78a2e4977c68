# Large payloads are not delivered over a slow link from the store (open)

**Found by** an independent tester (a model). Over a link of 1 MB/s, 12 pollers received none of 20 payloads of 1 MB in 55 s. One poller received all.

**Cause.** An owner reads many payloads at once. The store's client drops each request after 3 s and ignores its late result, and the repeat waits behind the earlier copies.

**Fix.** None has been tried. [The probe before large resends](large-commit-resent-forever.md) covers only writes.

**Test.** An expected failure in `SlowStoreLinkScenarioTest`.
