# A replica change put a majority into one zone

Found by an independent tester (a model). One replica was down and the others had restarted. `store replicas` then added a node in the stopped one's zone.

**Cause.** Zones are only in memory, and a member without a known zone counted for none.

**Fix.** It counts for every zone. Saving the zones was rejected, because a replica that was added meanwhile would still lack it.

**Cost.** Such a change needs that node to be started or removed.

**Test.** `ZonesTest`.
