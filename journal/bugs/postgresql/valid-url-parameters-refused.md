# Valid URL parameters were refused

Found by an independent tester (a model).

**How it showed.** `requireAuth=!password,!md5` and `loginTimeout=7.5`, which work in 0.4.0, made a broker exit with 2.

**Cause.** The [validation](../command-line/misread-settings.md) inferred each type from the driver's declared choices and default value, which understate what it accepts.

**Fix.** These properties have explicit patterns. The same mistake affected `protocolVersion=3.2` and `targetServerType=master`, the alias of `primary`.

**Cost.** None.

**Test.** `DatabaseUrlTest.acceptsValidParameter`.
