# Settings were accepted but misread

Found by an independent tester (a model).

**How it showed.** `?dbname=` was ignored, so a broker created a new cluster in another database. `data-dir: ~/fenceq` created a directory named `~`, one of two `nodes`
entries of a name was dropped, a mistyped `sslmode` waited for ever, a broker took a zone that no store node can have, and store nodes ignored mistyped JVM options.

**Cause.** The driver ignores unknown properties, and translates address parameters only within a URL. Picocli overwrites a repeated map key.
Store nodes ran with `-XX:+IgnoreUnrecognizedVMOptions`, for one option that early JDK updates lack.

**Fix.** Each of these is refused. URL parameters are checked against the driver's own list of names and values. A leading `~` is refused rather than expanded, because
an existing node would otherwise start on an empty directory. A store node trims its native heap through the JVM's diagnostic command, and needs neither JVM option.

**Cost.** A node with such a setting no longer starts until it is corrected.

**Test.** `DatabaseUrlTest.refusesMalformedUrlWithoutQuotingIt`, `NodeSettingsTest.refusesSettingThatWouldBeMisread` and `StoreJvmTest`.
