# The documented order of an upgrade ended every standby

Found by an independent tester (a model). The manual upgraded the command line last. After 900 MiB of commits, the upgraded follower reported a gap.

**Cause.** Nodes of 0.5.0 do not save a follower's hold, and the follower of 0.5.0 cannot renew it across wire versions.

**Fix.** The follower is now part of the full stop, and starts before the brokers. A hold at the first start on old data was rejected: it would keep 2 GiB of log in every upgraded cluster, and end after 10 minutes all the same.

**Test.** None in the repository, because it needs the program of 0.5.0. The tester's script passes with the new order.
