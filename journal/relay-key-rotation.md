# Relay key rotation

## The problem

A colluding parent can keep every cell that it passes to an honest relay. The onion key was derived from the member's seed,
so whoever seized that relay, years later, could peel those cells and undo its mixing. Needed: old keys are gone, all senders
use the same keys, the operator may be away for any time, and a relay with an old or empty disk recovers.

## How senders learn a new key

Pools turn through the whole ring in seconds, so every sender needs every relay's key. Only the last row was built; the other
figures are arithmetic for 50,000 relays and one key a day.

| Option | Per node and day | Verdict |
|---|---|---|
| The sender asks the relay | | The question names the route, and the relay can give each sender its own key |
| Relays gossip keys that they sign | 5 MB and 50,000 signature checks | A relay can sign two keys, and nothing picks one for everybody |
| The roster commits to 4,096 future keys by a Merkle root, and relays gossip the openings | 21 MB | Rotates without the operator, and no relay can equivocate. But a relay can release its opening late, to some senders only, and an offline relay has none. Future keys must exist in advance, see below |
| The same with a hash chain | 3.2 MB | As above, and a node that was away needs every link that it missed |
| Forward-secure encryption under one fixed public key | 0 | Pairings for every header, and a construction that we would have to write ourselves |
| The directory signs a key table | 1.6 MB | A second download, activation and staleness protocol, and the directory could give different nodes different tables |
| Keys go through the operator's roster updates | 8.4 MB | Chosen. One view, a common activation round and the rule for stale nodes exist already, and no new party is trusted |

The price is that keys do not rotate while the operator is away. Relays say so after two lifetimes.

## Ratchet or random keys

A hash ratchet was the first plan, because a restored disk could step forward to the listed key without anyone's help. The same
property undoes the erasure: any one old key file, from a backup or a free block, yields every later key. Keys are therefore
independent. A restored relay forwards nothing until the operator lists a new key, and meanwhile counts as one faulty relay.

The next key is drawn only when it is due, so that a backup rarely holds two. The first key is derived at enrollment from a
seed that is never stored; `key_file` holds another value derived from it.

A separate file for the onion keys would have left the identity key untouched. Enrollment moves key files by renaming, and two
files cannot be renamed together, so there is one.

## Which roster may erase

"Erase what the roster in force does not list" was wrong. A desk that loses `data_dir` starts from the roster with which it
joined, and would have erased its only valid key. The key file keeps the serial in which it first saw the listed key, and ignores
older rosters. An offer names the key that it replaces, which makes one from such a roster void.

No grace period is needed on disk. The trees of the old roster use the cipher that their generation holds in memory.

## Batches

All relays at once would be a whole roster of 6.3 MB, the download that a slow neighbor can stretch to minutes. Each relay offers at a
random age between 12 and 24 hours, and the operator publishes hourly. Measured on a roster of 50,000, one run each:

| Keys in the update | Chunks | Bytes | Building, assembling and verifying, without disk |
|---|---|---|---|
| 2,778, a mean hour | 6 | 350,028 | 14 ms |
| 6,250, the cap | 13 | 787,500 | 15 ms |

Offers for a missing key pass the cap, or the repair after a stolen signing key had replaced all keys would take 8 hours. Colluders
can use that to put 20% of the entries into every update, which is 1.3 MB an hour.

## On real processes

A devnet of 32 nodes with a lifetime of 20 s, 900 one-shot tips in 180 s, one run. It went through 36 updates, and each relay erased 8 or 9 keys.
All 900 were accepted and delivered at all nodes. Relays accepted 134,458 cells and dropped none as invalid, late or misrouted.

A build that stores the enrollment seed, as before, fails the rotation test: the files still open 10 of 10 recorded cells.

## Not measured

Updates of this size under peak load at 50,000 peers. The simulator's updates change only the seed.
