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

## Overload

With the first admission control, at 250/s against a capacity of 50/s, deliveries per node and second in steps of 5 s were 122, 26, 13, 17, 35, and then 33
to 51. The first wave is admitted before any feedback, and the meter then holds its floor for longer than the wave needs.
The mean over 90 s is 85 to 86% of the capacity, but only 76% without the first wave. It was not tuned here.

## Not tested

P4 across hosts; 200/s at 1,000 nodes; the soak with an adversary or at 1,000 nodes; a real NAT, since dial-only peers
just do not listen; a host whose disk is gone with its record.
