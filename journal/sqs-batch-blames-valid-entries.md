# An SQS batch failed valid entries

**Found by.** An independent tester (a model).

**How it showed.** An entry with 70,000 bytes of attributes also failed the valid entry of its group. A binary attribute of
50,000 bytes was refused with a message about 66,685 bytes of headers.

**Cause.** Only the native batch checked the limit on headers, and it refuses a key's tasks together. Binary values are
stored in Base64.

**Fix.** The adapter checks each entry. Binary values still count in Base64, because headers are text that native workers
read; the error and the manual now say so.

**Cost.** None.

**Test.** `SqsMessageTest.failsOnlyTheEntryWhoseAttributesAreTooLarge`. The binary attribute is an expected failure in
`SqsKnownIssuesTest`.
