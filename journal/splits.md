# More partitions for a live group
