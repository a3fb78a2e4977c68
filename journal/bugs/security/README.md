# Bug notes: security

Tokens, scopes, certificates, passwords and the audit log. The [journal](../../README.md) lists the design decisions and the other subsystems.

- [A crash could hide an operator's change from the audit log](crash-hid-operator-change.md)
- [A database password appeared in errors](password-in-errors.md)
- [A label bypassed the scope check of a redrive policy](redrive-label-bypasses-scope.md)
- [A made-up receipt revealed tasks beyond the scope](forged-receipt-probe.md)
- [A node loaded a certificate of another authority](certificate-of-another-authority.md)
- [A password in the user parameter was logged](password-in-user-parameter.md)
- [A power loss undid a revocation](power-loss-undid-file-changes.md)
- [A revoked token acted through a slow upload](revoked-token-upload.md)
- [A status showed the errors and workers of steps beyond the scope](foreign-step-history.md)
- [A token could test guesses of a result or payload beyond its scope](guessed-result.md)
- [An operator request with a broken body had no audit record](incomplete-request-without-audit-record.md)
- [Oversized feed cursors stopped a broker](oversized-feed-cursor.md)
- [Some refused operator requests had no audit record](unaudited-refusals.md)
