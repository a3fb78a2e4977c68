# Authentication and authorization

## Problem

Whoever reached a port could read and change every task, and the store's port gave access below all of the queue's rules. The
protection had to leave the path of a task almost unchanged: about three requests per task at 30,000 tasks/s, on 6,000 streams.
The options below were weighed by reasoning; only the chosen ones were built.

## Loopback and the insecure switch

A node checks its addresses before it opens a port. `--allow-insecure-network-access` is off because it exposes everything; it
exists for isolated test networks. `cluster up --secure` is off because a first try with curl should need no files.

## Nodes

Mutual TLS 1.3 through Netty's BoringSSL binding, in the one pipeline that Raft, store clients and brokers share.

- **Trusting every certificate of the authority** fails when a company's authority also issues certificates to applications. A
  node certificate therefore carries `URI:urn:fenceq:node`. Separate roles for brokers and store nodes were left out, because a
  broker can already read and write every row.
- **A process-wide TLS setting** would have touched fewer signatures. A parameter was chosen, so that one JVM can run a plain and a
  secure cluster, and so that a new caller does not compile until it chooses.
- **Reloading** compares the files' content every second, which also works for a replaced symbolic link. A certificate and its key
  are two files and never change at one instant, so each load signs and verifies once, and a mismatched pair is ignored.

## Tokens

| Option | Why not, or why |
|---|---|
| Signed tokens (JWT) | Revocation still needs a list at every broker, and SigV4 needs a shared secret anyway. |
| Tokens in the store | One revocation would reach all brokers. But it needs a first token from elsewhere, and a broker that is cut off from the store needs a rule for stale tokens. |
| A file at each broker (chosen) | It fits existing secret distribution. The cost: the operator must copy a revocation to every broker. |

The file holds a SHA-256 of each secret. A slow password hash would add nothing to 256 random bits. SigV4 is an HMAC under the
secret itself, so `--sigv4` stores the secret, and is off for the tokens that do not need it.

A stream is authenticated once. Each frame in either direction then costs a map lookup and a clock read, with no cryptography.
The core sends a frame at least every 500 ms, so idle streams end without a timer or a list of streams per token.

## Where scopes are checked

Checks in each protocol handler would let a new protocol forget one. They are in the core's single entry point instead, as an
exhaustive switch, so a new operation does not compile without a rule. Names alone leave these ways into another prefix:

| Way | Closed by |
|---|---|
| A receipt names no queue | The owner checks the task's queue. The scope travels with the request only if it is not `*`. A queue name or a MAC in the receipt would have cost every task. |
| Joining another prefix's ordering group | Group names are scoped like queue names. |
| Reading, pausing or cancelling along a key of a mixed group | The owner has a partition for each of the group's queues that has tasks there, and requires all of them. |
| A `session_id` of another worker closes its stream and yields its receipts as notices | The ID is hashed with the token's name. XOR with a hash of the name would let a client compute a colliding ID. |
| A poll's `requestId` repeats its leases | The token's name is part of the key. |
| A page token below the prefix starts the catalog scan early, and the next page token is then another prefix's queue name | A restricted token's page token must start with the prefix. |

One leak remains. A finished task's row drops its queue ID and lease secret to save space, so a made-up receipt can learn that a
guessed task key exists. Keeping the queue ID would not hide the difference between a missing and a foreign task.

## Surprises

- The HTTP interceptors assumed Armeria's plaintext pipeline. Under TLS, Armeria adds its decoders only after the handshake, so
  they are installed from the handshake's completion event.
- A JSON type error quoted the offending string unless its field was `payload` or `headers`, so `{"tasks": ["..."]}` echoed a
  misplaced payload. Type errors now say "a string".
- Armeria logged a stack trace for each plaintext connection to a TLS port, which would let anyone fill the log.

## The Java SDK logged its token

An independent tester (a model) ran an application with Logback's default level, DEBUG. gRPC's frame logger then wrote every HTTP/2 frame, with the bearer token and the payloads.
gRPC creates that logger for each connection and has no option for it. Advising a log level would have left the default unsafe, and replacing the logger inside a connection needs several private fields.
So the first fix wrapped the logger factory of gRPC's shaded Netty, and reported that one logger as disabled on the SDK's own threads. The wrapper was installed again before each connection, because an application can [replace the factory](bugs/sdks/frame-log-after-replaced-factory.md).
The SDK now has [no frame logger](client-http2.md), and needs no wrapper.
The nodes raise only the level of `io.fenceq`, and the TypeScript SDK uses no library that logs. The test is `SecureClusterTest.javaSdkLogsNoPayloadHeaderOrTokenAtAnyLevel`.
