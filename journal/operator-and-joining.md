# The operator's tool and joining

## Problem

Only `devnet` and the lab could make a roster, and they generate every member's private key in one place. A real operator must
admit 50,000 desks whose keys it never sees, most of them run by people who will not edit a file.

## How a desk's key reaches the operator

| Option | For | Against |
|---|---|---|
| The desk mails a request file, and gets a roster back | No service; the key can be offline | Two exchanges per desk, a 6 MB attachment, no way to verify an address, and no way to rotate onion keys daily |
| Joining through the peer port, as a new kind of link | One port | Unauthenticated strangers reach the core's transport, and every relay needs the code |
| **A small HTTPS service, pinned by the invitation** | One step for the desk; it can call back | A signing key is online |

## The operator's own key

The network ID is derived from the operator key, and every signature, cell and log binds that ID. Rotating the key would mean
a second network ID and a chain of keys in every roster. Instead the operator key stays fixed and offline, and certifies a signing
key for a range of serials. A rotation skips to the next range. Serials must rise anyway, so nodes need no revocation list, no
clock and no new state. It costs 104 bytes per certificate and one more verification per roster. An expiry date was rejected,
because the network must run on for any length of time without the operator.

A theft of the operator key itself still needs a new network.

## Rotation of a desk's key

A request signed by the old key would need no operator, but a thief could use it to lock the owner out. Rotation is therefore a new
invitation, which also covers a lost key, a new address and a return after revocation with the same code.

The first end-to-end run split the network. A node did not pass on a roster that it could not use itself, and the directory is
the only source of the roster that replaces its own key. It changed keys alone, and the other four relays stayed a roster behind
for good. Nodes now offer a refused roster too.

## Listing a desk

Listing a desk at `join` is simpler. But relays that have joined and not started count as faulty: three of them would put a network of
four past the bound. So the running node's first check-in does it.

Relaying is the default, with a fallback, rather than an option. The bound applies to the relay set, and colluders would always opt in.

## The registry

One JSON file would be rewritten for each of 50,000 joins. bbolt gives synced transactions and a lock between
processes, if it is opened per transaction. Inserts are sorted, because it splits pages only at the commit.

## The parameter check

The first version refused only when the estimate's whole 95% interval was above 5%. With a budget of 0.2 s it accepted
`max_channel_length` 256 at 7.7% ± 3.1. It now compares the estimate itself, and samples ten times as much when the interval
contains the limit. The defaults give 1.3% ± 0.7 for a full channel at 50,000 members.

## Canaries

A channel with a published tag would be recognizable for free, but a new desk would lack its predecessors and report a gap, and one
stuck canary would hold up the rest. A signed one-shot payload needs no state. The node filters it below the API, so no client
has to know about it.

## Trials

Seven network namespaces, following the guides: a desk shaped to 30 Mbit/s became a relay with `upload_mbit_s` 23; one shaped to
12 measured 11.5 and did not; one behind an nftables masquerade did not, and sent and read. A backup restored after a later
revocation raised `roster_unknown`, and `recover` kept the revocation.

The rolling restart test fails, as it should, on a build that drops its outbox records at a restart. The end-to-end test of
updates passes under the race detector.

The alarm, on 40 real relays with one run per row. Single samples of the reachable share ranged from 0.59 to 0.77 at a true 0.675,
which is why the alarm uses an average. No canary failed. Relays that drop were tested only with mocked samples.

| Relays killed | Estimate | Alarm |
|---|---|---|
| 0 | 0.00 | Off |
| 4, or 10% | 0.08 after 150 s | Off |
| 13, or 32.5% | 0.31 after 170 s | On after about 2 minutes |

**The registry with checkpoints.** With 50,000 desks on two cores, an import took 3.2 to 4.4 s, a join 118 to 138 ms, each command's check of the registry 1.3 to 1.4 s,
and a roster 2.1 to 2.3 s (`go test ./internal/admin/operator -run none -bench LargeNetwork -count 3`).
