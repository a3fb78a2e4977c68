# A recovered replica exited once more

Found by `RecoverySimulationTest`. If it restarted within the same term, a witness reported a rollback.

**Cause.** The witness remembered entries of the lost disk that were never committed.

**Fix.** A recovering replica saves what the witnesses report, and only higher progress raises an alarm. The simulation now tolerates no stop. It has no cost.

**Test.** `RecoveryRaceTest.aWitnessOfTheLostDiskDoesNotStopTheRecoveredReplica`.
