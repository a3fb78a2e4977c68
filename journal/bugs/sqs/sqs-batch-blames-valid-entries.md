# An SQS batch failed valid entries

**Found by.** An independent tester (a model).

**How it showed.** An entry with 70,000 bytes of attributes also failed the valid entry of its group. A binary attribute of
50,000 bytes was refused with a message about 66,685 bytes of headers.

**Cause.** Only the native batch checked the limit on headers, and it refuses a key's tasks together. Binary values are
stored in Base64.

**Fix.** The adapter checks each entry. A binary value stays in Base64, because headers are text that native workers
read, but the limit counts its decoded size.

**Cost.** The stored headers of a task can reach 86 KiB.

**Test.** `SqsMessageTest.failsOnlyTheEntryWhoseAttributesAreTooLarge` and `countsABinaryAttributeByItsDecodedSize`.
