# Replies, corrections and retractions

## The problem

An editor could not ask a tip's sender anything. Search showed an accusation without its later correction, and a full channel refused the message that
withdrew it. The message format, the chain and gossip were to stay as they are. [The manual](../docs/tips.md#replies-and-corrections) has the result. The options below were
compared by reasoning. Only the chosen ones were built.

## Telling a frame from a tip

| Option | Why not, or the cost |
|---|---|
| A magic prefix | A tip that starts with it is hidden or misread. Escaping takes a byte from a tip of 4,096 |
| A checksum over the message's key | It stops copies. But a channel's key is public, so whoever supplies a feed's text could still build a frame |
| A signature by the channel's key (chosen) | 64 bytes, and a callback in the outbox, which alone has that key |

The author key signs too. Otherwise a member could copy it into a tip of its own, and an amendment would name two tips. A tip's frame has 234 bytes, and
every reply's payload 3,971.

## What the secret is

The channel's key was the obvious secret, with a correction as the next message. But a channel that has ended takes no successor, two desks would fork it,
and the outbox stores that key. So an amendment is a message of its own, under a key that never reaches a disk of the desk. The client draws the secret. If the node
did, a lost response would leave a published tip that nobody can retract.

An amendment does not name its tip's ID. A desk that lacks the tip could not verify the claim, and a webhook would then cancel somebody else's tip. The
author key is the handle, and ninjs items take their URI from it.

## Charging the budget at any desk

| Option | Why not, or the cost |
|---|---|
| A count in the secret's file alone | A copy of the file, or the web inbox, starts again at 1. It remains as a lower bound that outlives retention |
| A fixed allowance per tip, taken from its channel | An allowance of 3 leaves a channel of 8 room for two such tips, even if nobody replies |
| A public link in each answer | It shows which tips are being worked on |
| Markers under a key that the secret and the channel share (chosen) | 16 bytes, and up to `max_channel_length` hashes per count. Retries are not charged |

## The index

An index on disk would need no scan at a start. It would also need its own answers to a full disk, damage and a restored log. The index is rebuilt
from the log at each start, and so has none of those states. Only an amendment that its tip can outlive is copied to a file: that of a pin, or one that arrived before its tip.
Verifying a frame takes 190 to 215 µs, against 8 to 9 µs for reading it, so a file [caches the results](bugs/frame-flood-grows-memory.md).

## Amendments without a tip

These passed every filter, so one `retract` with a new secret reached every webhook and every open search or thread of the inbox.

| Option | Why not, or the cost |
|---|---|
| Match only by their own text | A webhook misses the retraction of a tip that retention has removed, after 80 minutes at peak load |
| A list of the posted tips' author keys | Any member can grow it, and an eviction drops a retraction |
| The mark `is_unmatched`, and a Bloom filter of those keys in `forward` (chosen) | 1 MiB and one sync per new author. A saturated or lost filter posts too much, never too little. `tail --match` still prints them |

## Wrong guesses

- The first draft failed every read of a framed tip if the file of pins was damaged, which would have stopped all streams.
- It also rewrote the file of amendments twice a second at any size. A member could have caused 8 MB/s of writes, so the interval now grows with the file.
- `Renewal.IsUnsent` looked sufficient for cancelling. It is a belief: a cut-off node sets it again, and a crash can lose its clearing. "Cancelled" must be
  certain, so it has a flag of its own, which only a clean stop preserves.
- A repeat after a rollback was taken to be the same message. A frame is not, so a question or correction got a second ID, and a published tip `secret_in_use`. These
  now get `outcome_unknown`. The repeat of a delivered ordinary tip could even be "cancelled".
- A tip's signatures do not prove that its sender has the reply key. A member could copy another tip's, whose sender then got its signed questions. A question is now bound to the author key.

**The scan at a start.** On one Xeon core, it takes 0.8 µs per ordinary tip in the page cache, and 12 to 13 µs per frame whose signature check is cached
(`go test ./internal/host/conversation -bench Index -cpu 1`). An amendment without a tip costs each node up to two signature checks.
