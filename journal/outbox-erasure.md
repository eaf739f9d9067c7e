# Erasing the sender's traces

## The problem

A copy of a desk's files must not show which one-shot tips it sent. Reading the code gave four leaks:

1. `outbox` existed only on a desk that had sent something, and its modification time was the last acceptance plus 2 minutes.
   On a quiet night that time and the inbox log name the tip.
2. Receipts lasted 2 minutes of uptime. Someone who sends, sees "accepted" and switches the machine off keeps the ID on disk
   for ever. That is probably the most common way to use the product.
3. The record held a hash of the payload, which anyone can match against the inbox log.
4. A channel could not be closed.

## Receipts on a stopped node

| Option | Verdict |
|---|---|
| Drop receipts at a clean stop | Not built. A repeat of an idempotency key after the restart would be a second broadcast |
| Expire by wall clock | Not built. A stopped process erases nothing, and that is the case that matters |
| Encrypt the file under `key_file` | Not built. Whoever takes the disk has both |
| Store a keyed hash of the ID, so that lookups by ID survive | Not built. The inbox log lists all candidates, so any test for an ID reveals it |
| Keep the ID for its 2 minutes across a clean restart | Not built. A node cannot tell a restart from a stop, and the stopped node would keep the ID for ever |
| After a restart, answer "accepted" for every ID in the inbox log that has no record | Not built. It reveals nothing, but it is also the answer for a tip that was pending when the disk was lost, and for other desks' failed tips |
| Encrypt the receipt under the idempotency key | Chosen. Only the client has that key |

The price is that a lookup by ID gets 404 after a restart. So a receipt is concealed only once a client has seen the
acceptance, and 5 s later, in case the response was lost in a crash. The first draft concealed at acceptance; a client that
polls every 200 ms could then miss the result in a rolling restart.

One sealed receipt in an otherwise empty file still says "this desk sent one of the last two minutes' tips". Hence the padding.
A fixed ring of slots was rejected: after a restart the node cannot tell padding from receipts, so it could evict a real one.
Each process adds its own block instead, and drops the earlier blocks after 2 minutes. The size then depends only on restarts.

## File times

Setting the times back does not work, because a process cannot set the change or birth time. Rewriting on a fixed schedule
covers all of them, and the directory's too. The schedule is not reset by other writes; if it were, its phase would keep the
time of the last one. Concealment and rewrites are in the daemon, because the simulator has no files to seize.

In one devnet run, a tip that no client asked about again was on its sender's disk 122 s after submission and gone at 142 s. After
198 s that sender and an idle node both had an outbox of 14,908 bytes, written at 178.2 and 178.4 s, and the same log messages. A
build without concealment fails the byte search at the stop after acceptance, with the ID and the tag.

## Closing a channel

Pending broadcasts are not cancelled: leaves may have released them already, and a successor without its predecessor would
wait at every node. Refusing to close until they are final would keep the key for as long as an attacker delays delivery.
A closed name is forgotten and may be reused, since a list of closed names would itself be a trace. An exhausted name stays until it is
closed, so that a client that loops on one name gets 409 and does not silently start a linked series under new tags.
