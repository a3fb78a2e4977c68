# Three faults of a receive that moves dead letters

**Found by.** An independent tester (a model).

**How it showed.** A retry with the same `ReceiveRequestAttemptId` returned nothing. A receive that moved 207 large messages
lost its connection. A receive whose move was slow returned another message 2 s after a second consumer had deleted it and
received its successor.

**Cause.** The poll after a move had no request ID. Each poll's response stayed charged to the output budget. The other
messages waited for the move while their leases ran.

**Fix.** Every poll of a receive has the ID, with `reuse_request_id`, which replaces a guess from the elapsed time. A poll
frees the budget of the earlier ones. After a move, the remaining leases are claimed again, and a message that has a later
attempt is left out.

**Cost.** One more commit for a receive that both moves and returns messages.

**Test.** `SqsDeadLetterTest` shows the first two. `SqsSlowMoveTest` shows the third.
