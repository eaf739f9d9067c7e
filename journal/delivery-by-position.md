# Delivery by position

## Problem

Up to commit 67a7658, each node estimated from its neighbors and from probed relays whether its log was complete, whether a predecessor could still come, and
whether its own tip was safe. Any of them may lie, so each estimate erred both ways, and each fix exposed the opposite error. About 400 bugs were fixed while the open list went from 19
to 23, 39 and 35. Gossip had grown to 6,900 lines in 48 files, of which announcing and pulling were about a fifth.

The directories now sign a chain of what gossip has carried. This entry has the receiver's side of that design.

## Decisions

| Question | Chosen | Lost, and why |
|---|---|---|
| How a desk that was away gets the chain | It follows the head at once, and fetches older checkpoints by position. Each is signed by itself | Walking the heights in order: an hour of peak has 38 MB of listings, which is 150 s at 2 Mbit/s before the desk could see its own tip listed. A quiet day has about 50,000 empty heights (calculated) |
| Who gossips signatures | The directories exchange them, and publish a checkpoint with a quorum | Each gossips its own: every node would need a table of partial checkpoints that a corrupt directory can fill |
| How a relay finds the body of a position | The request names the fingerprint, and the log's key files find it | A position in each record: a new record format, and an early delivery has no position when it is written |
| What is stored for each delivery | Nothing. Progress is a snapshot, and a restart takes the log's later entries for early deliveries | Early keys written with each commit: a second sync per commit, or a second file that must agree with the first |
| Whether a desk fetches below the floor from relays that keep more | No. The operator sets the floor | Trying until nobody supplies it is a timeout on liars' claims, which is the kind of estimate that this design removes |
| The floor | Bytes and age | Bytes alone: in a quiet network a new desk would download years, and `retention_age` would have no effect on relays |
| What a relay's synced height covers | Only positions that its head does not call replicated | The whole history: after a mass join or mass erasure, acceptance would wait for most relays to download 3.5 GiB. Each position is still proven once, because every relay's base is a replicated height |
| How long an unlisted delivery holds back retention | While it is pooled, which is at most 6,000 checkpoints | Until its hour closes: one omitted tip would make every relay keep a day, which is 72 GiB at peak. A limit in time would drop the backlog of a long outage |
| How an epoch travels | As an object of its own | Inside the roster: it would wait up to 15 minutes for a pending roster, while the old set lists 180,000 more tips that must be undone |
| When a successor may follow a gap | Once the gap is durable | At once: after a crash, a colluder could supply an older head whose floor is lower, and the predecessor would follow its successor |

## What the design on paper lacked

- **One token on many messages.** Each node takes one of them and refuses the others, so most never reach a directory and would fill the pools. A verdict therefore names its token.
- **An omitted first message.** Its successors are set aside as orphans, and dropping them would let one directory stop a channel's delivery. An orphan now stays while its predecessor is pooled.
- **Renewed messages.** One new message in 256 looks renewed, and would not have been delivered during an outage. It is delivered after 10 s if the node has the keys of all hours that another version could have.

## Wrong guesses

- I kept the old rule that history may fill three quarters of a link's window. With five servers limited to 60 bodies a second each, replies then took about 0.6 s, and bodies took the whole
  budget, so that a page of listings was not served for over 5 s and a channel's new message waited for it. History now has a window that follows the queueing delay, and
  answers that wait for the uplink take turns. `TestNewMessageAndItsPredecessorsDoNotWaitForTheHistory` failed before.
- I allowed any valid checkpoint as an epoch's base. The property test found a base below the previous epoch's floor, whose checkpoints no key could verify any more.
- I let a sender that returned after the floor had passed its listed tip report it as accepted, because it had been delivered. A reader that was away as long then lacks an accepted tip, which breaks P1 as
  it is worded (`core/removed_tip_is_accepted`). Such a sender now awaits a fresh checkpoint, and fails the tip as unconfirmed.
