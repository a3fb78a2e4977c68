# A change of a token's scope ended Python and Go workers

Found by an independent tester (a model).

**Symptom.** After an operator added a prefix to a token, its workers ended with `UNAUTHENTICATED`.

**Cause.** A broker ends a waiting poll at any change of its token, and the workers took the first refusal as final.

**Fix.** After a successful poll, a worker ends only if the next poll is refused too.

**Cost.** A revoked worker makes one more request.

**Test.** `test_worker_ends_only_if_a_new_poll_is_unauthenticated_too`, and the same for Go.
