# The feed cursor of another cluster was accepted

**Found by** an independent tester (a model). Two clusters were set up by the same requests. A reader that moved from one to the other silently missed 20 of 25 events.

**Cause.** A cursor named only its feed ID and history IDs, which two new clusters can share.

**Fix.** A cursor has the cluster ID that clients see, which a lossless promotion keeps. Another ID gets `HISTORY_CHANGED`, because a restore into a new store looks the same and needs the same reaction.
The ID comes with the catalog's answer; the gateway's own copy is set asynchronously at its start. A cursor of 0.5.0 has no ID. It is accepted for a feed that 0.5.0 turned on, and gains the ID with its next page.
For any later feed it is refused. Between two feeds of 0.5.0, such a cursor has nothing that could tell them apart.

**Cost.** 12 characters per cursor.

**Test.** The two cases of `ChangeFeedTest` on cluster IDs.
