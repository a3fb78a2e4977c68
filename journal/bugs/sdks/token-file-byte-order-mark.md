# Python and Go refused a token file with a byte order mark

Found by an independent tester (a model).

**Symptom.** A file that the command line and the Java SDK accept was refused.

**Cause.** Only white space was stripped.

**Fix.** Both drop the mark.

**Cost.** None.

**Test.** `test_token_file_may_begin_with_a_byte_order_mark`, `TestTokenFileMayBeginWithByteOrderMark`.
