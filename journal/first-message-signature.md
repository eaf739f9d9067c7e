# No signature on a channel's first message

**Problem.** Every node verified an Ed25519 signature for every message: 20 to 29% of the profile, and the reason why 1,000
processes saturated 32 cores. A signature only has to show that a message belongs to its channel.

| Option | Result |
|---|---|
| Larger batches, across links | Built. At best 23 µs per signature against 36 alone |
| No signature on a broadcast without a channel | Rejected. It would show which first messages will have successors |
| The tag is a hash of the key and the first message | **Chosen.** All first messages look alike, and none is signed |

A successor carries the key and the *origin*, 16 bytes of the first message's digest, and is signed as before. To put
another first message under a tag takes a second preimage of the origin: 2^128, and the key in the hash rules out attacks
on many tags at once. A collision takes only 2^64, but the attacker must choose both messages, and a channel's owner may
fork it anyway. A changed first message is a new channel, which anyone could open before too.

**Gain.** 22% of the CPU time per one-shot delivery ([runs](node-cost.md)), and 64 bytes. 1,000 processes then held 200
broadcasts/s on a tmpfs with a third of the machine idle.

**Cost.** The gain falls with the share of successors, so the comparison also runs channels of 8. A successor, and so every
cell, grew by 16 bytes. A search by tag had scanned the log's raw bytes, and a test caught that it now missed messages, so
each record stores the tag: 32 more bytes on the disk.
