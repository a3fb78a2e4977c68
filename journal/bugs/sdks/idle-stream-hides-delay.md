# After an idle period, a delayed copy of an enqueue ran the task again

**Found by** an independent tester (a model), with the Java and TypeScript SDKs and a retention of 10 s.

**How it showed.** A producer was idle for 20 minutes, and the network then delayed its connection by 12 s. The SDK repeated the charge elsewhere and enqueued the refund. The first try then created the charge again.

**Cause.** The broker takes 1% of the time since a stream's previous frame for clock drift, and an idle producer sent no frame. So the delay measured as 0.

**Fix.** A producer's stream sends its time at least every 5 s. A smaller tolerance would only have moved the limit.

**Left.** The SDKs of 0.5.0 send no such frames, and neither does a paused process. A delay of up to 1% of that silence is not measured; `RequestAgeTest.knownIssueDelayedCopyOfALongIdleStreamCreatesNoTask` expects that.

**Tests.** `ProducerTest.sendsItsTimeEveryFiveSecondsWhileIdle`, and `broker-connection.test.js`
