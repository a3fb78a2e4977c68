# The emptied first replica elected itself

Found by an independent tester (a model). In a store that had grown from one replica, that replica served an empty store after its disk was replaced.

**Cause.** An empty log got the initial members, and the library elects an only member without a vote request, which was the only gate.

**Fix.**

- An empty log starts with the surveyed members.
- An outdated log whose configuration has only this replica is discarded after the survey, because the library's election at its start has no condition.
- While a suspect replica replays such a configuration, its election timeout is infinite. If it still votes for itself, it stops.
- A survey without intact members waits for every peer that has reported a longer log. An only member that got its cluster from a peer knows that it has lost data.

Refusing to save the vote is no gate by itself: the library has raised its term in memory by then, and would depose the leader at each timeout.

**Cost.** A copy of a one-node store waits 2 s for peers to connect. If it knows a peer that does not answer, it waits for that peer or for `store recover`.

**Test.** `MemberChangesTest.neverElectsTheOutdatedFirstReplicaOfAGroupThatGrewFromOne`.
