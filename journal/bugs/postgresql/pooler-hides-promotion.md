# Behind a pooler in session mode, brokers never found the promoted standby

**Found by** an independent tester (a model), with PgBouncer 1.18.

**Cause.** The driver found the primary by `in_hot_standby` of the login. The pooler keeps the parameters of a pool's first connection, which the brokers had opened before the promotion.

**Fix.** Brokers ask each server whether its transactions are read-only. That costs one query per new connection.

**Test.** `DataLossDetectorTest.findsPrimaryThatAPoolerReportsAsStandby`
