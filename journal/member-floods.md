# Bounding one member's flood without learning who sends

## Problem

Admission was voluntary. One member that appends 2,000 signed messages a second to its own log broke P5 at 100 simulated
peers: 8 broadcasts were still pending two minutes after the workload, 51 of 353 submissions were busy, and ingress was 133
times the honest payload (`flooding-member.toml --peers 100`, commit 044300f with the final injector). No accepted tip was late,
because a backlog stops acceptance. With tokens, none is stuck, 1 is busy and ingress is 44, against 7 without a flood.

My first injector was harmless, twice. It ignored the stream window and was disconnected. Then it announced the same log to
all of its neighbors, which all pulled the same bodies from it, so its uplink held it to 200 new messages a second. It
became dangerous once it told each neighbor about different messages.

## Options

| Option | Why not |
|---|---|
| Budgets per link | An honest link is often the first to supply 12 messages a second. A member can have 40 links, so it would keep 500 a second, and trees would stay open |
| Leaves sign what they release, within a budget | It shows every leaf to everyone, and a relay can still send cells to every relay of the next layer |
| Proof of work | It bounds CPU and not membership. A graphics card outworks thousands of desks |
| A token on every message | It is `token_threshold_percent = 0`. It adds 353 bytes, 8.6% of a full payload, and 144 µs to a delivery that costs about 175. A busy desk needs 1,800 tokens an hour, and nobody could send for long without the issuer |
| Tokens only during a flood | Chosen |

The first three were judged on paper. A core signs 187 tokens a second (`go test ./internal/host/rsatoken -bench .`), because
circl does not use the Chinese remainder theorem.

## What made it hard

**Nodes cannot agree on the mode.** The flooder can hover at the threshold. So no agreement is needed: each node decides alone
what it takes, and a strict node also takes what 3 of its 8 outbound neighbors hold. That is bootstrap percolation. While
under half of the nodes are strict, a message without a token reaches all. Beyond half, the probes tell senders to attach
tokens. A threshold of 4 would resist 13% of flooders instead of 6%, but a straggler with 20% withholding neighbors would
miss an accepted tip 1% of the time instead of 0.1%. No loss comes first.

**A token is a mark.** If senders followed their neighbors' reports, the 1% with five colluding neighbors could be made the only
ones that attach tokens. Probes are a private sample, and liars are a minority of it.

**A refusal must be acknowledged,** or junk blocks a link's stream. Then acknowledgements no longer prove spread, so the log
records where floods ended, and acceptance before that position counts the neighbors that say they hold the message.

**Tokens stay in memory.** On disk they would show how many a desk has spent, and a restored disk would spend them twice.

## What failed

- Counting received bodies, with a tolerance of 4 s. Saturated uplinks hid the flood's size, and each return of the flood
  got in about 5,000 messages: p99 was 36 s at 100 peers. Counting announcements, and a tolerance of 0.5 s for a flood that
  returns, gave 21 s at 200 peers. I changed both together.
- Taking the holders from announcements alone. A restart or a replaced link lost them, and 8 of 150 random schedules with a
  flooder ended with a failed broadcast. Nodes now ask their neighbors about every doubtful entry, and all 150 pass.
- Relying on the probes alone to tell a sender that acknowledgements may be refusals. I had judged the window negligible, but a
  sender accepted a broadcast that 7 of 13 peers never got. A refusal by an outbound neighbor now raises the doubt itself.
- Enforcing the first strict mode at once. It refused the trees of an honest overload that were already in flight. The grace
  period that fixed it lets a flood's first onset in: at 1,000 peers, ingress went from 7.9 to 17.9 and busy answers from 10 to
  126 of 1,169, between commits dd629fc and 8cce591, which also differ in the round length.
- An issue rate of half the capacity. I had sized it for the issuer's CPU, and forgotten that a long honest overload is
  rationed too. With 100 peers, 20% dropping, a capacity of 25 and 125 offered a second for 240 s:

| Build | Accepted | p99 |
|---|---|---|
| Without tokens | 7,032 | 32 s |
| Issue rate equal to the capacity | 3,419 | 191 s |
| Twice the capacity | 6,583 | 178 s |
| The same, and those who have drawn least are served first | 6,802 | 60 s |

A sustained honest overload and a flood at the same rate look alike to every node, so I found no way to exempt the first.

With the grace period, `inject-tokens` at 40 peers and a capacity of 20 left 59 of 138 submissions accepted. The issue rate had
stayed at 1,000, so the flooder's own share of 25 tokens a second exceeded the capacity. An operator who lowers only
`max_broadcast_rate` would get the same. The issue rate is now capped at twice the capacity: 110 are accepted, and ingress falls from 50 to 18.

At 3,000 peers, 5 of 13 seeds left tips from just before the flood pending. The flood had pushed them out of the table of holders before
the node noticed it, so the table now keeps 16,384 entries instead of 2,048. My first guess, that too few refused messages were remembered,
changed none of the 13 runs. With the larger table, seeds 1 to 26 pass. In seed 1, one returning peer had also missed 4 tips; that had
[another cause](review-of-refusals.md).

## What it costs in normal times

Every cell has room for a token, which adds 7.6% to cover traffic with six layers. Nothing is added to gossip. Under `drop` with
`behaviors-peak.toml --peers 310`, where cover dominates, ingress went from 3.20 to 3.34.

## Greedy downloads

A neighbor could request every body twice. Its live requests now wait beyond a share of what was announced to it;
a closed link would only make it dial again. With 20% greedy colluders (`behaviors-peak.toml --peers 310`), upload was 8.27
without a limit, 6.01 with a half, and 4.89 with a third, against 3.18 when they relay. Under `drop`, a third left p50 and the
request timeouts about as they were (879 against 824). A fixed third slowed a test with six peers and one source, so the share
grows where nodes have fewer than 8 outbound links.

## An issuer that is slower than its allowance

[On 4-core hosts](real-machine-faults.md), 13 broadcasts waited over 100 s for a token. The issuer preferred members with little debt, but debt decays at `token_issue_rate`.
An issuer that signs more slowly therefore sees no debt at all, and served whoever asked when a slot was free.

| 1,000 wallets and 16 batches/s: `go test ./internal/core/token -run SlowIssuer -v` | Longest wait after a restart | For a second batch |
|---|---|---|
| Priority by debt | 290 s | 484 s |
| Wallets with few tokens ask up to 16 times as often | 68 s | 208 s |
| Priority by batches since the last service, up to one per member; first requests ahead | 24 s | 151 s |
| **The same up to two per member** | 21 s | 76 s |

A member can falsely claim a first request, which works once per cycle.

The same test with 50,000 wallets showed a second defect. A wallet fetches its reply by asking again, after up to 150 s at that size, and the issuer kept only 1,024 to 2,048 replies.
Of at most 19,200 batches signed in 10 minutes, a first one reached 1,932 wallets before, and 15,229 after both changes. The replies can now take about 80 MB at that size.

## A new key, and a full pool

Two simulations closed gaps in the tests, and neither showed a violation.

- Two directories were replaced during a flood among 40 peers, which changes the token key. In three seeds, about 15% of the submissions got a busy answer, and all others were accepted within 22 s.
- One member flooded 15 peers while the directories had no quorum for 200 s. The pools stopped at 131,072 tips, the half for those without a token. Desks answered busy, and every stored tip was accepted after the directories' return.
