# A worker of a slow broker joined another cluster

Found by an independent tester (a model).

**Symptom.** An advertised address led to a broker of another cluster. While its own broker was slow, the worker subscribed there and ran a
foreign task, in both SDKs.

**Cause.** Any broker that was not slow counted as better than a slow one, which skipped the check of a hinted broker's incarnation.

**Fix.** That holds only for configured addresses.

**Cost.** None.

**Test.** `RoutingTest.leavesSlowBrokerForHintedAddressOnlyIfThatBrokerAnswers`; `routing.test.js`.
