# Two disposable PostgreSQL servers could select the same port

**Found by** a developer (a model), who read the tests for causes of intermittent failures.

**How it showed.** Servers that had not started yet had equal ports. The second to start would fail, or a test would reach another test's database.

**Cause.** `LocalPostgres` selected one of 10,000 ports at random, and only checked that it was unbound. A standby's port is unbound until it starts, and any server's port after a kill.

**Fix.** Each instance holds the UDP port with the same number until it is closed, as `LoopbackPorts` does for nodes. That class is in a module on which the PostgreSQL store must not depend.

**Cost.** One socket per server.

**Test.** `LocalPostgresTest`.
