# Safe defaults: consent, uptime and withdrawn text

A review of d30afc45 ranked the limits that plain use reaches. The first three harmed a source without a fault:

1. Below 1,000 desks, where every network starts, `send` warned and published in one call. With four nodes it exited with 0.
2. A desk that stops after its tip's acceptance was named in 20% of the control's tips, and in [75%](bugs/uptime-names-sender.md) with fewer other stops. Nothing warned.
3. `retract` and `correct` published text that the sender had withdrawn, and only warned.

The options below were compared on paper. No anonymity figure was measured again.

## Consent

**Invariant:** while a warning says that the desk cannot hide a sender, it stores no anonymous broadcast without the consent of the sender or the operator.

| Place of the check | Result |
|---|---|
| The clients, with `--strict` as the default | A program with curl stays exposed. |
| The API's handler | It runs before a starting node has its time and roster. A host whose clock resumes where it stopped would see no outage. |
| The core | The simulator and each of its tests would need consent, and the core has no file for the uptime. |
| **The daemon, under the mutex of the submission** | Chosen. The outbox returns the refusal only where it would have stored the tip, so a repeat finds its receipt, and a node that is not ready still answers busy. |

Consent covers one message. A setting in `node.toml` would outlast the person who understood it. An `unlimited` channel needs consent too, because its first tips are normally
as well hidden as any. The operator's `not_anonymous` is an optional roster field that waives the refusal and keeps the warnings. `devnet` adds it to the roster of an earlier release when it resumes.

## Uptime

Let all desks send equally often. One that is online for a share u of the time sends 1/u times as often while it is online, so its presence at a tip is
log2(1/u) bits of evidence. Each bit at most doubles the share of named senders.

| Rule | Result |
|---|---|
| Uptime alone must name at most 5%: u ≥ 25/N | 2.5% among 1,000 desks, and 43 s a day among 50,000. It leaves nothing for the trees' leaks, and passes the desk that the control names. |
| The present run must be long enough | It asks after every upgrade, which the hold after an outage already covers. It passes a part-time desk after 9 minutes, although each tip of its channel adds 2 bits at u = 1/4. |
| Record how soon the desk stops after its tips | It predicts the leak best, but the disk would show that the desk sends. |
| **u ≥ 1/2, and a least total time** | Chosen. |

The best estimators of d30afc45 named 0.2 to 1.8% of single tips' senders, which leaves one whole bit below 5%. The highest upper end of an interval, 2.7%, leaves 0.9.
The share is weighted exponentially over 7 days. By calculation, a desk that is off at weekends or for 8 hours a night passes, and one that was always on passes after 4 days off but not after 5.

- **A new desk** has u = 1 in its first run, which is exactly the desk that joins to send one tip. It must first be online for the time in which the
  [deferral](../docs/protocol.md#the-deferral) expects 72 desks to return. P4 would need 20, but that rate is an assumption, and one constant serves both.
- **An upgraded desk** has no history. Counting it as new would stop a whole network's scripts for 7 hours, and counting it as always on would pass part-time desks for days.
  The outbox of d30afc45 has the length of the last run, and the stored checkpoint dates its end, so the history starts from those. An older release lacks them, and counts as new.
- **The file** has two sums and a time, and is written each minute while the desk has a majority. It does not use the status's `ready`, which waits for a check of the open channels and so would show them.

**What remains.** A desk that is usually on can still stop right after a tip. A channel's account does not charge the extra bit per tip of a desk at u = 1/2.

## Withdrawn text

**A tip with later tips in its channel.** [No successor can be delivered without it](bugs/successor-prevents-cancellation.md), so one of the sender's requests must fail.

| Option | Result |
|---|---|
| Refuse the retraction, and offer a flag | The tip leaves while its sender reads the error. That cannot be undone. |
| Send the later tips again in a new channel | Their IDs change, so a client that sees `cancelled` sends duplicates. Tips with a secret cannot be signed again. |
| A message form that skips a sequence | It keeps everything, but changes the messages, the directories and the log. Not built. |
| **End the later tips in the same write, and return their text** | Chosen. None was accepted, each receipt says `cancelled`, and sending again undoes it. |

The text stays in the node's memory for a repeat of the request. If the answer is lost and the node also restarts, the sender has only the receipts.

**A tip that the desk lacks.** A cancellation must leave nothing on the disk, so the earlier fixes looked for evidence of it elsewhere, and each missed a case. The node now asks for the opposite evidence:
it publishes an amendment's text only if it has the tip, or the sender asserts the publication. `send` records that in the secret's file at the acceptance. A retraction is still always sent,
without its reason, so no script loses one. This also covers a correction at a second desk while the tip is deferred at the first, which no test had found.
The cost is the reason of a retraction with an older secret's file at a desk that has lost the tip, or that is still scanning its log.

A retraction that a program submits without the cancellation still publishes an unsent tip. Cancelling there would make the result of two released calls depend on a race.
