# Signed requests of the AWS SDK for JavaScript were refused over HTTP/2

Found by an independent tester (a model).

**How it showed.** With tokens, a client with `NodeHttp2Handler` got `IncompleteSignature`.

**Cause.** That client signs `:authority` instead of `host`. `SignatureV4` allowed no colon in `SignedHeaders`, and required `host`.

**Fix.** A signed `:authority` counts as `host`, and is verified against the same value.

**Cost.** None.

**Test.** `compatibility/javascript/sqs.test.js`.
