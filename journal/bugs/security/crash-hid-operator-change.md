# A crash could hide an operator's change from the audit log

The manual listed this as a limit. A broker wrote a request's only record with the response, so a crash after the commit left a change without an actor.

**Fix.** A gateway writes a record with the outcome `STARTED` before it passes a change on. Reads and dry runs have no effect before their response, and keep one record.
The alternative was to commit the record with the change. That needs a stored table with a retention and a reader, and the log would still lack the line.

**Cost.** An operator's change has two records. The log is not synced, so a machine's power loss can still take both.

**Tests.** `AuditTest` for the order, and `SecureClusterTest.auditsOperatorsAndRevealsNoPayloadHeaderOrToken`.
