# A connection that lost only requests moved after 20 s

Found by an independent tester (a model).

**Symptom.** With heartbeats arriving and requests dropped, an enqueue took 20 s, and a finished task ran again.

**Cause.** The 5 s without a served request began at the first failure, which for an unanswered request was its timeout of 15 s.

**Fix.** A stream is replaced when a request on one task has waited for 5.25 s and no later request was answered. A plain timer would have
cut off slow links, so `ResponseTimer` excludes the time in which data arrives, and allows for the frame's size.

**Cost.** A broker that holds all of a stream's requests for over 5 s is left earlier, and those requests are repeated.

**Test.** `ProducerTest.leavesBrokerThatSendsHeartbeatsButAnswersNoRequest`; `slow-links.test.js`.
