# A keyring that no disk shows

## The problem

In a trial of d30afc45 as a new user, each tip and each question gave a 64-digit secret to save and paste back, one at a time. Nothing said
which tip a secret was for, even before a retraction. Under load, retention deleted a question before its recipient had looked. Two
answers spent a small network's budget, and the correction that followed was refused.

A remedy has three constraints. A seized disk must not show that a keyring has an entry. Two tips of one keyring must stay unlinkable. And the published
tips must not let the network guess a weak passphrase.

## Options

These were compared by reasoning. Only the last was built.

| Design | Why not |
|---|---|
| An encrypted file, created at the first use | Its existence, size and times mark a sender. |
| A file of fixed size at every desk, filled with random bytes | Its times and a flash disk's old blocks show writes, unless every desk rewrites it often. Two keyrings cannot see each other's slots, and so overwrite them. It ends with the disk. |
| Secrets from the passphrase and a counter | A desk that lacks the latest tip uses its number again, which links two tips. |
| A chosen passphrase, Argon2 and a secret salt for each desk | The network cannot guess, but whoever seizes the desk has the salt and the log. The keyring works at no other desk, just when its owner must retract. Argon2 needs about as much memory as the whole node. |
| **A generated passphrase, and secrets from each message's public key** | It finds only what the desk stores. |

## The design

The passphrase has 8 of the EFF's 7,772 words without a hyphen. The node draws until a hash starts with a zero byte, which leaves 95 bits, and accepts
no other. So a user cannot choose one by accident, and a typing error is refused instead of opening an empty keyring. An unlisted word is named by
its number, and 255 of 256 other errors fail the hash. A guess must be tested against one tip at a time, so more tips do not make guessing cheaper. No stretching is needed, and no request is costly.

A message's secret is HKDF(keyring, the message's public key, its sequence). That key is already random, public and unique, so the frames are unchanged and a keyring's
look like any others. A keyring recognizes a tip by its masked account and author key, and a question by its marker. All further requests take the secret, as before.

A keyring needs its tips after retention, and keeping only those would name the sender. So every desk keeps all replies and all tips with a secret in one
collection, whose eviction [ignores their content](#floods).

## Cost

`go test ./internal/host/conversation -bench KeptReplies -cpu 1`, with the default quota full of replies, in the page cache, three runs on a shared machine:

| Scan of 32,768 replies | Seconds |
|---|---|
| Find a keyring's entries | 0.59 to 0.64 |
| Decrypt for one entry | 4.4 to 5.2 |

Each entry skips the kept replies from before the hour that precedes its own. The inbox pays that once, and then reads only what is new.

## The reserved correction

An answer may not take a tip's last linked broadcast until the tip has a correction or a retraction. Sending the first correction beyond the limit, like
the first retraction, was rejected, because it adds evidence. The price: under a limit of 3, a tip has one answer, and a tip in a channel has none.
The tips of one channel share one reserved correction.

## Floods

At first the collection lost its oldest chunk, so 32,768 replies from any member, 3 minutes at the peak rate, displaced those of 30 days. No desk can tell
a flood from real replies, and it may not prefer its own. Only the time of arrival is left to go by. These rules were compared by reasoning:

| Rule | Why not |
|---|---|
| Refuse new replies once the quota is full | One flood blocks the next 30 days. |
| Evict from an hour above a threshold, and otherwise the oldest | A flood just below the threshold displaces everything, more slowly. |
| Share the whole quota equally among the hours | An honest load above the quota then cuts holes into the latest conversations. |
| **Keep the newer half, and share the older half among the hours** | An honest overload keeps half as many days complete, and parts of the earlier ones. |

An hour loses its last chunk first, so a flood that follows a reply displaces itself. An hour with n replies outlasts every busier one: a member must flood
about 16,384 / n hours to reach it, which exceeds the 30 days for n below 23. A kept tip no longer proves that its later replies are kept, so the
node stores the last evicted one. A keyring that may have lost count then offers only the reserved correction and the retraction, as before.

## What remains

- A flood displaces the kept replies of its own hours. An exported secret is the only record that no member can displace.
- The sender of a question cannot read it again, because the library's HPKE takes no derived ephemeral key. An unanswered question shows only its time.
- Each secret tries every later reply. A tag that spared that would have to be testable without the sender's key, and would show which tip a question is for.
- The count of a tip is still that of one desk ([known issue](bugs/inbox-discards-secret-counts.md)).
