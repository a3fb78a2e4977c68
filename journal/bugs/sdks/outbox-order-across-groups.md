# An outbox row overtook a refused row of another ordering group

**Found by** an independent tester (a model).

**How it showed.** Two rows of one ordering key had queues in different groups. The first was refused, and the second was enqueued.

**Cause.** The relay sends a key's rows at once, and relies on the client, which keeps the order only within a group.

**Fix.** A batch ends before a row whose queue is not known to be in the first row's group. The relay looks the groups up in the background.

**Cost.** A key whose rows alternate between groups gets one round trip per row. So does one that alternates within a group, until the look-ups are answered, once a minute. Not measured.

**Test.** `OutboxTest.refusedRowHoldsBackLaterRowOfAnotherOrderingGroup`.
