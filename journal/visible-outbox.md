# Splitting the outbox, and showing it to its sender

**Problem.** A review of d30afc45 found one type with 189 methods, an `isSendable` of ten terms and three records of outages. In a trial of
the product, a reload lost a pending tip's ID, so nobody could cancel it. A deferral of hours invited a second submission, and a desk without a link refused every tip.

## The split

| | Before | After |
|---|---|---|
| Packages | `outbox` | `outbox` has the records and their writes, and `sender` the policy |
| Most methods on one type | 189 | 61, and 52 on a tip |
| `isSendable` | 10 terms | 2, with 8 named obstacles |
| Records of outages | 3, and 7 loose fields | 1, with 3 named states and one function that advances it |
| Lines without tests, comments and blanks | 3,210 | 3,405 |

**It did not become shorter.** Unchanged behavior left no rule to delete, and the boundary between the packages costs 6%. The review's estimate assumed one deadline for the hold and the deferral. They have different
bounds and survive restarts differently, so both stay.

Moving the public types out instead would have changed about 100 files. Moving the state machine out changed 4 beyond `node`.

The reports of 40 random schedules (seeds 7001 to 7040) and of `smoke.toml` were identical before and after. In `restarts.toml` and `deferred-tips.toml` all counts and times were identical, and some estimators' scores differed in their fourth digit,
which turned one guess in 3,970. The stored format is unchanged.

**That comparison missed a regression,** because the simulator encodes no frames. The receipt was sealed with the encoded payload, so every repeat of a tip with a secret was refused. A test on real processes found it, and 88a96684 fixed it.

## The list

A reason follows from the same obstacles that decide a burst, so the two cannot disagree. It never says that a tip waits behind another token's. A wait is an upper bound, because the drawn time would identify the tip.

The list needed no new stored field, because each record has had an opaque owner. Only a named token can recognize its own after a restart, since `api_token` has no key that the disk lacks. The options for `api_token` were:

| Option | Who learns what |
|---|---|
| Mark its tips with a stored key | The disk tells its tips from a named token's |
| List all earlier tips | `api_token` reads a colleague's text |
| List them only while no named token may send | `api_token` revokes a colleague's token, and then reads the text. An independent review found that |
| **List them only if the desk has never had a named token** | Nothing |

## The queue

A node that is cut off cannot trust its clock. A renewal corrects an early hour, and nothing corrects a late one, so it signs with the last proven time plus the monotonic clock. After a start it uses the stored head's.
The tip skips the network's admission, and so passes it at its first burst, like one that was resumed.

A later tip of an anonymous channel is refused. The channel pays for an outage *before* its next tip, and the price depends on the outage's end. A queued tip would have left unpaid.

The API queues only with `queue=true`, because a program with several desks needs the refusal to use another.

## The planned stop

Waiting until the outbox is empty would show a sender by the time of its stop. So a node waits for 20 s, which covers the wait for a tree in a quiet network and one retry. A network that is small or declared not anonymous defers nothing or
hides nobody, and stops at once.

## Cancelled corrections

The node had freed their budget, but each client sent back the highest count that it had seen. Counts only merge upward, in files and pasted text, so the node now remembers which counts it has refunded. It forgets that at a restart, because a
cancellation must leave no trace on the disk.
