# The dashboard sent its token to another cluster

**Found by** an independent tester (a model).

**How it showed.** Two clusters were served under path prefixes of one proxy. The second dashboard in a tab sent the first one's token.

**Cause.** Session storage belongs to the origin.

**Fix.** Its keys include the dashboard's path.

**Cost.** Open dashboards ask for the token once after the upgrade.

**Test.** The browser test "keeps a token from a dashboard under another path prefix".
