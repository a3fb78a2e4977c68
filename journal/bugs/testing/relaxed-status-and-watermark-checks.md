# Two relaxed checks

**Found by** a review of the tests' history (by a model).

**Slow nodes.** The dashboard's test of a degraded cluster accepted any fault of the form "is slow", because a busy machine can really starve a node. It now accepts one only if that node has logged the same reason with a value above its peers', and it matches the whole list of faults. `ClusterStatusScenarioTest`, which no load affects, requires exactly the faults of the lost brokers.

**`omit_partitions` in `NoSkippedTask`.** A model that did not write the exemption reviewed it. It is sound: the exempted check concerns only reported watermarks, such a response has none, and the check of every commit is unaffected. The random operator never sets the field, so no seed lost a check. The exemption assumed that the response has no partitions, and now asserts it.

**Cost.** None.
