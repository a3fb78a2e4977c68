# A copy of a store with added replicas joined its original

**Found by** an independent tester (a model), while it tried the fix for clients that reached an original.

**How it showed.** Two replicas had been replaced. Copies of all three ran at new addresses and were recovered. At a staggered restart, they called the original's added nodes. Those took the copy's later
recovery for their own, discarded their data, and lost all 40 tasks that they had confirmed since.

**Cause.** A node stores the addresses of added members, and tries them whenever the one in `--nodes` fails. A copy inherited them, and has the same names and cluster ID.

**Fix.** A node forgets those addresses if its directory is a copy, or if its own address has changed, which also covers block-level snapshots. It stores its address for that.

**Cost.** Such a node needs a current replica in `--nodes`, or one that calls it.

0.5.0 did not store that address, so the first start on its data forgets the learned addresses of all names in `--nodes`. That covers a snapshot that lists all members, as the manual requires.
A second tester showed that one with an outdated `--nodes` and its old sentinel still calls the original, which is a known issue.

**Test.** `NodeIdentityTest`
