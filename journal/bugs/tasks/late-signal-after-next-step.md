# A late signal was reported as timely once its step had continued

**Found by** an independent tester (a model). A step timed out and continued with a reversal. The webhook then got the answer of a timely signal.

**Cause.** `late` came from the current step alone, and a new step cleared the timeout.

**Fix.** The record keeps the names with which earlier steps have timed out.
A task that had already continued under 0.5.0 has no record of its timeout.

**Wrong guess.** The first fix called a signal timely if a later step was waiting for it again. The manual promises `late` there too, and the sender needs it: a step has already acted on the timeout.

**Cost.** Those names stay in the record until the task is finished.

**Test.** `SignalTest.signalOfATimedOutStepIsLateInEveryNextStep`, and the simulation's `TaskSignalRules`.
