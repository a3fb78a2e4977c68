# A late signal was reported as timely once its step had continued

**Found by** an independent tester (a model). A step timed out and continued with a reversal. The webhook then got the answer of a timely signal.

**Cause.** `late` came from the current step alone, and a new step cleared the timeout.

**Fix.** The record keeps the names with which earlier steps have timed out. The latest step that awaited a name decides, so a signal for which a later step is waiting again is timely.
A task that had already continued under 0.5.0 has no record of its timeout.

**Cost.** Those names stay in the record until the task is finished.

**Test.** `SignalTest.signalOfATimedOutStepIsLateUnlessTheNextStepAwaitsIt`, and the simulation's `TaskSignalRules`.
