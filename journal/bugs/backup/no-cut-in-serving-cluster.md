# A serving cluster got no further cut

Found by an independent tester (a model).

**How it showed.** No cut succeeded after the latency between the store nodes had risen by 30 ms, or while one link between two of them was broken.

**Cause.** A pause could last 20 ms longer than the lowest round trip ever seen. And only the leader of group 0 coordinated cuts, over direct connections.

**Fix.** The margin doubles after every ten failures, and a cut that needed that resets the round trip. A minimum over a recent window was rejected, because it would not cover jitter.
If a coordinator cannot reach a leader, the follower tries each store node, and then coordinates the cut itself. It tries the first leader again after 30 cuts.

**Cost.** While cuts fail, a pause can grow to 400 ms. A distant coordinator prolongs the pauses to its own round trip.

**Test.** `UnreachableLeaderTest.givesCutsAfterTheLatencyBetweenTheLeadersHasRisen` and `givesCutsWhileTheFirstLeaderCannotReachAllLeaders`.
