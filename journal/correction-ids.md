# Correction IDs

## Problem

The idempotency key of a corrected task hashed the number of corrections, which a [restore resets](bugs/backup/correction-key-after-restore.md). The Java and TypeScript SDKs of 0.5.0 derive the key
themselves, from field 51 of the hand-out, and must agree with newer workers of the same queue. The options were compared by reasoning.

| Option | Why not |
|---|---|
| Hash the whole payload into the key | Workers of 0.5.0 would derive another key than the rest, so a retry on one of them could pay twice |
| Let the count jump after a restore | A new correction gets a new key, but the repeat of a paid one does too |
| Put a digest into `correction_count` | It would no longer be a count, for HTTP clients either |
| **Field 51 becomes `correction_id`, a digest of the payload, and the count gets a new number** | Chosen |

## Details

- The ID has 31 bits, because the TypeScript SDK of 0.5.0 writes it as a signed number. Two payloads of one step share an ID with a probability of one in 2 billion. Consecutive ones never do.
- The first payload has no ID. A correction back to it must drop the ID: after a restore, the repeat of that correction finds the payload unchanged. The record therefore keeps a digest of the first payload.
- A correction of 0.5.0 has its count as its ID, so the task keeps its key. If a restore undoes such a correction, nothing records that count, and its repeat gets another key.

The testers' history checker derives the key from `correction_count`, as the formula of 0.5.0 did. A copy of it reads `correction_id` instead, and is otherwise unchanged.
