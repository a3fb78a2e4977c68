# Long names were listed out of order

**Found by.** An independent tester (a model).

**How it showed.** Queues whose names share 200 characters were not listed in name order, and a page token could lie outside
the prefix. Rate limits had the same code.

**Cause.** The key of such a row is its first 200 characters and a digest.

**Fix.** `NamePage` reads all rows that share those characters, and keeps the first names after the page token. The row
format is unchanged.

**Cost.** Each page within such a set of names reads the whole set.

**Test.** `LongNameListingTest`.
