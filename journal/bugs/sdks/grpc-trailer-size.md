# A long gRPC refusal changed its status

**Found by** an independent tester (a model). For a token with 100 queue names, grpcio reported `RESOURCE_EXHAUSTED` instead of `PERMISSION_DENIED` in
about 30 of 100 calls.

**Cause.** The trailers hold the detail twice, without a bound, and exceeded the client's 8 KiB.

**Fix.** Trailers carry at most 1,500 bytes of a detail, and a denial quotes at most 255 characters of the scope.

**Cost.** Long details are cut off.

**Tests.** `GrpcApiTest.keepsRefusalOfLongTextWithinTheMetadataLimit`.
