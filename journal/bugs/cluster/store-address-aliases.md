# A broker waited if `--store` named a stopped replica by another host name

Found by an independent tester (a model). With two of three replicas listed as `localhost` instead of `127.0.0.1`, and one of them down, a new broker did not start.

**Cause.** The [check against a foreign cluster](only-foreign-nodes-answer.md) compared addresses as text.

**Fix.** If that finds no majority, it compares the resolved addresses. The cost is one name lookup per address in that case.

**Test.** `StoreNodeTest.connectsThroughTwoHostAliasesWhileTheFirstIsUnreachable`.
