# A node loaded a certificate of another authority

Found by an independent tester (a model).

**How it showed.** After a renewal in a directory without the authority, every node logged "Reloaded" and stayed `healthy`, but every new connection failed.

**Cause.** A node checked its certificate against its key, and not against `--tls-ca`.

**Fix.** It verifies the chain as a peer would, and otherwise keeps its previous files or does not start.

**Cost.** `--tls-ca` must include the authority of the node's own certificate.

**Test.** `MutualTlsTest.refusesOwnCertificateOfAnotherAuthority`.
