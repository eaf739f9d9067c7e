# Named API tokens

## Problem

A desk had one token. The metrics scraper could list a reporter's channels, write into them, and test any ID of the log with `GET /v1/broadcasts/{id}` to learn
whether this desk had sent it. Taking the token from one program meant changing it for all.

Separate tokens create a new risk: a seized desk could show which reporter has sent which tip. So the outbox must be divided without recording owners.
The options below were compared by reasoning, and only the chosen ones were built.

## Dividing the outbox

| Option | Result |
|---|---|
| An owner field, or the token's name before the channel's | The disk names the reporter |
| The channel's name under a key that the node stores | The same, for whoever has the whole disk |
| A MAC of the name under the token's secret | No owner, but the holder cannot list its channels |
| **Deterministic encryption under a key from the token's secret** | The node has that key only from requests. Listing tries to decrypt each name |

Names are padded, so each ciphertext has 194 characters. That exceeds the 128 bytes of a client's name, so no stored or future channel of `api_token` can collide with one,
and the outbox's format is unchanged. The core only skips its length check for such a name.

An idempotency key becomes its MAC. That alone is not enough: a message's key derives from the stamp and the request, so two tokens with equal requests would sign one ID.
The token's key is therefore part of that derivation.

A receipt's owner is a MAC in memory, removed within 30 s of the receipt. Storing it would let whoever has the disk and a token test the log's IDs. The cost is that
a named token needs its idempotency key after a restart, which all of the project's clients already fall back on.

The main cost of storing no owner: a revocation cannot erase just that token's channel keys. They go when the last sending token is revoked, or with `token close-channels`.

## TLS

Clients pinned a key that derives from the token, so every holder had the private key.

| Option | Result |
|---|---|
| One derived key for all | Any holder can take a stopped node's port and read the others' tokens and tips |
| A key for each token, selected by the TLS server name | The node stores a secret for each token, the handshake shows which token connects, and a revoked token's error looks like an impostor |
| **The token contains the node's public key** | The listener is unchanged, and a holder has no private key. A token has 100 characters, and ends when `api_token` changes |

The last effect is needed anyway: whoever has stolen `api_token` may have created tokens.

## Web sessions

The page never sends its session token, only the part before the MAC, so the node cannot take a key from a secret in the request. Storing the key with the session would put
it on disk for 7 days. That public part therefore carries the token's digest and key, encrypted under `api_token`. The session's file is still empty, and the page's login is unchanged.

## Scopes

Pins and watches belong to the desk, and removing a pin can destroy the only copy of a tip. A feed's `read` token must not do that, so changes need a fourth scope, `curate`.
The status had `pending_count`, which shows when a colleague sends. Named tokens get 0.
