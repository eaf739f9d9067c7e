# Faults on real machines

`docs/fault-testing.md` has the commands, the hardware and the latest figures. This entry has the reasons and the failures.

## The record

Loopback cannot lose power, partition or lose packets, and the runner fed the checker in memory. Across hosts the
recorder itself is hit by the faults, so it needed a form that survives them.

| Option | Verdict |
|---|---|
| A coordinator that streams events | Not built: partitions would cut it off, and its traffic would share the faults |
| A cursor with every delivery | Not built: about 30 bytes for each of 21 million deliveries in one run |
| Read each log again from its start after a power loss | Not built: it would not test that a cursor survives, which is the durability promise |
| 8-byte digests of IDs and tags | Built and removed: the anonymity estimators need the full IDs |
| Deliveries batched per node with one cursor, one gzip member per sync | Chosen. A torn write loses a batch with its cursor, so it never looks like a duplicate. 5 bytes per delivery; 21 million are checked in 8 s on 4 cores |

The last 250 ms of deliveries before a power loss are not recorded, so a node that lost only those would not be caught.
The store's model test covers that window.

## Sizing

Two hosts with 50 nodes each used 24 to 34% of 8 cores at 15 broadcasts/s, with half of the traffic local. I expected 50/s
to be the limit. At 40 nodes per host, idle CPU was 49 to 81% at 50/s and 42 to 75% at 150/s: cover and timers dominate, and
gossip batches its writes. We stayed at 150/s, where senders with one tree per round already refuse 1 in 6. 200/s was not
tried at 1,000 nodes.

With 4 cores per host, 75/s and MTU 60,000, seven scenarios ran back to back in 31 minutes, or 41 core-hours. Hosts were about 35% busy without load, 60% with
it, and 88% with loss at MTU 1,500. The smaller directory host exposed Failure 6.

At 5% loss, 493 of about 22,000 cells that crossed hosts were incomplete (2.2%). Independent loss of five or six
datagrams with one parity predicts 2.3 to 3.3%. Loss of whole segmented writes would have given none.

## Failure 1: duplicates after a restore and a power loss

Node 12 delivered 225 messages twice. Its directory had been restored from a copy 48 s before its host lost power. The
copy was still in the page cache, and the node synced only the last segment, so the first segment and its index were
both destroyed: exactly 225 entries. The node logged the damage and fetched the messages again.

Syncing in the runner would have made the test pass, but an operator's `cp` does not sync either. The store now syncs
every log file and the outbox when it opens. `TestRestoredCopySurvivesPowerLoss` fails without that. The simulator has no
files, so it cannot show this.

The same run found two defects in the runner. The colluders' origin file came back empty, so they exited. A resumed host
also asked for pending broadcasts that had been lost with an emptied disk.

## Failure 2: late broadcasts under CUBIC

The first run at 5% loss and 160 ms passed, although the Mathis formula allows only 0.4 Mbit/s per connection. The hosts
used BBR. With CUBIC, Linux's default, 4,771 of 9,288 accepted broadcasts were late, by up to 90 s after acceptance.

By 100 s the median relay had delivered 7,808 messages, and the median dial-only peer 5,876, the worst 3,864. A dial-only
peer has 8 links and a relay about 17. Admission and acceptance look at the sender's own lag and its relay neighbors, so
the network ran at the relays' pace, and left 15% of the peers behind.

| Option | Verdict |
|---|---|
| Ask for BBR on each socket | Not built. It hides the cause, and needs a module that an unprivileged process cannot load |
| Let lagging inbound neighbors slow admission | Not built. 20% of colluders could stop the network by claiming to lag |
| Always 16 outbound links for dial-only peers | Not built. It costs writes on good networks, and does not help a relay with few inbound links |
| Spare links while backlogged, up to 32 in all | Chosen. Under the same conditions none was late, the worst was 3.3 s after acceptance, and the medians were 10,254 and 10,246. Throughput rose from about 84/s to 117/s, and the largest PSS from 24.0 to 25.4 MiB |

Spare links are not evidence: the quorum of 5 assumes a sample of 8. A regular dial may displace a spare link, because
otherwise only the candidates that had been dropped for withholding would be left to sample.

They may have a cost. In the second partition run, 18 of 92 nodes were still catching up 19 s after the first heal, against
none after 14 s in the first run, and the longest time from acceptance to 99% rose from 2.7 to 8.1 s. All nodes of a host
catch up at once there, and other commits lie between the two single runs, so the cause is not established.

## Failure 3: a restored copy that a power loss had destroyed

In the repeated check, with ten layers, the monitor and tokens, node 370 exited at its restart with `manifest: corrupt data`.
The runner had copied its directory at 55 s, its host lost power at 78 s, and the copy was restored at 88 s. Earlier runs cut that
host's power at 31 s, before any copy; this time a refused command delayed the fault.

The node's own files were intact: it had restarted from them at 83 s. The copy was not synced, so the scenario tested a destroyed disk
instead of an old one, and the node refused it as documented. The runner now syncs the copy, and still does not sync the
restore, which Failure 1 depends on. The same schedule then passed. Starting with an empty log by itself was not built:
it would deliver everything again without anyone having decided that.

## Failure 4: a clock warning that ignored the clock

With two hosts' clocks stepped by hours, only the 27 of their nodes that had restarted showed `clock_offset`, and 26 still did 75 s after
the clocks were corrected. The offset was relative to the wall time at the node's start. Status now uses the present wall time:
all 83 nodes warned, and none after the correction. No check covers this; it showed in the timeline.

## Failure 5: acceptance 5.5 s into a minority

At commit 7ed77a5, nodes 653 and 873 of a minority of 45% each accepted a broadcast, 5.4 and 5.5 s after the cut was ordered. The cut took up to 0.8 s to
reach all hosts, so dating it by its end would have passed. I kept the start: the check before had 3 acceptances at 4.7 s, and the other side had 4 up to
9.6 s. No timeout explains those.

My first guess was a silent link that is replaced without being recorded as lost. A simulator build that printed the links showed something else: all 8
outbound links of such a node lay on its own side, 9 times in 4 cuts of 400 peers, where 0.48^8 and 0.52^8 predict 7. That node hears no silence, and its evidence
from before the cut stayed valid until the majority score had drained. The real nodes' links were not recorded, so for them this is an inference.

| Option | Verdict |
|---|---|
| Let silent inbound links raise the suspicion | Not built: colluders choose to be inbound neighbors, and could block acceptance |
| Demand the proof of 6.9 nats after each lapse of the confirmation | Not built: with 28% unreachable, lapses are frequent and a proof takes about 10 s |
| Demand 2 nats from the last 4.5 s | Chosen. A check passes with probability 0.02 at 45% reachable, 0.44 at 65%, 0.73 at 72% and 0.999 at 90% |

| Simulator, 100 peers | Before | After |
|---|---|---|
| Cuts of 48% that broke the rule, seeds 1 to 80 of `minority-with-all-outbound-neighbors.toml` | 7 | 3 |
| The same, seeds 1 to 60 of `minority-with-a-false-confirmation.toml`, whose acceptance delay is short | 2 | 2 |
| p99 from submission to acceptance, three seeds: 10% offline | 9.2 to 9.4 s | The same |
| 28% offline | 15.5 to 15.8 s | 28.8 to 29.3 s |
| 33% offline | 22.1 to 22.7 s | 36.8 to 43.1 s |

I expected a twentieth to remain, not 3 of 7: a deferred broadcast is checked again for as long as the score lasts. The fix stops only acceptances on old
evidence, whose broadcasts had spread. The second row is the worse case, acknowledgements from after the cut, and it is unchanged. At 8 probes a second, no
test tells 48% from 65% within 5 s reliably; more probes or more outbound links would. The delay is also a timing mark that colluders can aim, and no estimator tried it.
[More probes](majority-evidence.md#one-proof-at-a-variable-probe-rate) replaced this rule. At commit 8d88d7b, three real minorities of 45% accepted
260 broadcasts after their cuts, the last after 3.2 s.

## Failure 6: broadcasts that stayed pending in a flood

At commit 8d88d7b, `flood.toml` ended with 13 broadcasts pending at 6 running senders, 100 s after the load. It had passed twice on hosts with 8 cores. These
had 4, and were up to 97% busy. Five of the senders had restarted in strict mode. Eight of the broadcasts had been at all 800 honest nodes for over a minute,
and two at none. Nothing accepted was lost or late.

My first guess was the newest commit, which counts only simultaneous holders, together with 33,000 replaced links. The diagnosis that followed was a wait
for tokens: a restart empties the wallet, a burst without a token is repeated even if its message has spread, and the saturated issuer, with 2 signing cores, served
requests by chance. The record has no wallet sizes, so this is an inference. Commit 2e71256 [serves the requests in turn](member-floods.md#an-issuer-that-is-slower-than-its-allowance).

On one machine with a slow issuer, the old build again left 13 pending and the new one none in three runs ([table](first-release-on-real-machines.md#the-flood-with-a-slow-issuer)). That is weaker than it looks: strict mode
lapsed for a while in at least two of the three, so they needed fewer tokens. Both builds also failed P1 until the starved reader got a higher priority. By the wallets' model,
an issuer with 8 batches a second would still exceed the scenario's 100 s.

## A flood that outlasts strict mode

With restarts and a longer drain added to `flood.toml`, no promise broke, but each node took about 6,000 flood messages between 75 and 170 s. I suspected the
reviews, which had recovered only 14 messages per node, and then the restarts. The simulator showed the same without restarts (200 peers, threshold 18/s): after
the first timeout, between 8 and 156 nodes were strict at a time, and every log grew by 11 a second. The others take a share of the flood that is too small to
make them strict again, and are more than the 7% from which a message reaches everyone. The rate stays below the threshold, which a member may use anyway, so
only `docs/protocol.md` changed. The earlier run ended with 28 MiB per node; why its flood did not return is unknown.

The scenarios for several hosts now set `require_recovery`. Without it, a node that reported a gap instead of catching up, or failed every broadcast, would have passed.

## Review of the checker's decision time

Commit 2c76fcf dates an acceptance that is reported in the instant of a resume at the preceding stop. For today's node that loses nothing: a decision
is reported when its outbox write ends, 20 ms later in the simulator, and a new process decides nothing before its first tick. Real records have
nanosecond times, so the exemption does not arise there.

The checker assumes that order and does not verify it. I made `outbox.New` accept every pending broadcast, and restarted 30 simulated peers from 9 to 20 s,
with 30% cut off from 10 s. The old rule reported 18 acceptances in the minority, and the new rule none. The run still failed, because 15 broadcasts
were lost. A defect that accepted only spread broadcasts at a start would escape this rule in the simulator. So that rule was replaced: the simulator now
passes the time at which the accepting snapshot was handed to the disk, and the same broken build is reported again.

A second independent review found that replacement weaker too: it believed a snapshot however long before the report the node had written it, and
no test had a broken node for it. The table counts acceptances in the minority, for 30 peers of which 30% are cut off after the last submission.

| Broken build | Dated by the report | By the write (fd67f0e) | By the write only if a stop interrupted it |
|---|---|---|---|
| Counts an unanswered probe as answered | 7 | 7 | 7 |
| Accepts whenever it is not ready | 14 | 14 | 14 |
| Accepts in `outbox.New`, or when asked after a restart | 29 | 29 | 29 |
| Keeps running, and reports 10 s after the write | 17 | **0, and the run passed** | 17 |
| Stores pending broadcasts as accepted, and restarts | 29 | **0** | 29 |

The last column is the present rule, and `TestOnlyAnInterruptedWriteExcusesAReportInAMinority` keeps the last three rows. It also takes back the 20 ms that
every write had added to the limit. A decision whose write was lost in a crash is now forgotten before the new process acts, not after.

## A second reading of the records

For the runs at commit 8d88d7b, a throwaway script that shares no code with the checker read the raw records. Both first caught the same 6 deliveries from a
build that answers busy and sends anyway, and the same 17 acceptances in a declared cut that had not happened. They then agreed on every run's outcomes,
and on Failure 6. Heartbeats between the hosts every 100 ms last arrived at most 0.15 s after a cut was ordered.

A misconfigured rehearsal, in which all 131 submissions were busy, passed both. Busy breaks no promise, so read the accepted count beside the verdict.

## Overload

With the first admission control, at 250/s against a capacity of 50/s, deliveries per node and second in steps of 5 s were 122, 26, 13, 17, 35, and then 33
to 51. The first wave is admitted before any feedback, and the meter then holds its floor for longer than the wave needs.
The mean over 90 s is 85 to 86% of the capacity, but only 76% without the first wave. It was not tuned here.

## Not tested

P4 under faults; 200/s under faults; cuts closer to even than 45% on real machines; the soak with an adversary or at 1,000 nodes; a real NAT, since dial-only peers
just do not listen; a host whose disk is gone with its record.
