# A directory that times its bitmaps

[A second signature](countersigned-bitmaps.md) has replaced the charges of this entry. The poll remains.

## Problem

Senders sample from the bitmap that they hold when a round starts. A corrupt directory can give a bitmap to half of the nodes just in
time, or to one node and supersede it before it spreads. Colluders see the leaves of a message and their parents, and so which
bitmap its sender had. That is a bit per attempt, and 11 bits name one of 2,000.

## Options

All but the last were rejected on paper. Each rule for late bitmaps has a deadline of its own, at which the directory can aim instead.

| Option | Why not |
|---|---|
| Ignore a late bitmap, or send only cover when in doubt | The split moves to "in doubt or not". With cover it is worse, because every message that appears then comes from the early side |
| Use the bitmap of a random instant in the last seconds | The directory alternates two bitmaps, so the leak only falls to the spread time over the issue interval, about a fifth. An estimate still names 8% of channels of 32 among 2,000 |
| Use an old bitmap for the last two layers only | Whether an attempt succeeds also depends on the bitmap |
| Byzantine broadcast with a committee of relays | It is the only real agreement, and takes a round of gossip per tolerated colluder: 12 s or more, added to every exclusion. The p99 when droppers begin is 26 s of an allowed 30 |
| Each node turns a late directory off | The directory picks which nodes do so and when, and that split lasts |
| **Let every node notice a split, and charge the channel** | Chosen. It costs nothing while bitmaps are in time |

A split needs a bitmap that reached the first honest node at most one spread time before the round. If every bitmap is flooded, each
node then gets it within a spread time of that round, on one side or the other. Pulling only the newest bitmap did not give that: a
superseded one never spread, and each colluder that advertised and withheld added 0.6 s. Flooding also made the random comparisons for
[conflicts](../docs/monitor.md#the-bitmap) unnecessary. In `turn.toml` at 3,000 peers it raised ingress from 1.69 to 1.71, and
p99 from 25.7 to 25.9 s, although the burst size now follows the active bitmap instead of the newest.

## Measurements

`treecast-lab sim scenarios/split-directory.toml --peers 2000`, about 440 channels, one run each.

| Attack | Nodes | Named | Channels |
|---|---|---|---|
| Colluders estimate each link's delay from timestamps | No charge | 3.2%, and not by `split_view` | Nearly every node had the bitmap in time |
| The simulator delivers at the exact instant | No charge | **97%**: 12% after 4 broadcasts, 34% after 8, 75% after 16 | 300 reached 32 |
| The same | Charged | 0.7% | Ended after 1 to 3 broadcasts |
| The same from 105 s on, when channels have about 25 broadcasts | Charged | 1.4% | One reached 31, and was named |

The first attack looked like a success of the defense until the build without the charge survived it too. A few frames that arrive
50 ms early are enough for flooding to undo a split, so real colluders need good clocks. The lab grants them perfect ones.

The checker reported the last run as a violation, because 1 of 1 channels of length 31 is significantly above 5%. The likely cause is real: a
channel outlives the onset only by having broadcasts queued, and those are still sent. Holding them back would let a corrupt directory
keep tips pending until they expire.

## Queued broadcasts

A charge comes 3 s after its attempt, and a channel that is submitted at once has up to 9 attempts queued by then.

| Once splits have been seen | Channels of 3, submitted together at the onset, 1,000 peers | Submitted 0.3 s apart, 2,000 peers, all broadcasts |
|---|---|---|
| A channel may have only one broadcast pending | 13.5, 4.3 and 6.2% named | 3.7% |
| **And its queued ones go in bursts of one attempt** | 2.7, 2.9 and 2.5%, of about 75 each | 1.3 and 0.5% |

A directory that first reports a hop success high enough for single attempts lets a desk queue 9 broadcasts instead of 3. That was not measured.

## What an independent review found

| Defect in the first version | Fix |
|---|---|
| A full table refused bitmaps, so colluders could keep a restarted node on replayed ones | It evicts the lowest serial |
| No charge for a split between a bitmap and none, around a conflict, or in whether the hop success is current | Each counts |
| A bitmap could have 129 KiB at any roster size, and was now flooded | The roster bounds it |
| Pausing 15% of 1,000 peers for 7 s ended honest channels: 30 of 1,303 submissions were refused | Bitmaps that waited during a pause are not late. None was refused |

Left open, both from reading: a node that rejects a bitmap, because its clock or roster is behind, keeps the older one uncharged until the
next arrives; and a crash within seconds of a split round forgets its charge.

## An honest directory behind a partition

On real machines, about three rounds were charged whenever a cut-off directory returned. The simulator showed why. The directory kept its majority for some
seconds after the cut and signed two or three more bitmaps, with the silence in them: a hop success of 171 of 255, or 730 of 1,000 relays offline. At the heal the
last one reached the majority late, and asked for another burst size. Its nodes all switched between two rounds in the runs that I traced, but none can know that:
it is what the attack looks like. My first run, 30 s without droppers, charged nothing, because senders ignore so long a list and so old a hop success.

| Option | Verdict |
|---|---|
| Do not charge a bitmap that is very late | On paper: a corrupt directory would sign old serials |
| Forward a very late bitmap, but do not use it | On paper: a starting node must use it, so the directory could give each one a lasting view of its own |
| Sign only while heartbeats arrive | On paper: they still arrive when only the directory's outbound traffic is cut |
| **Poll 128 relays before each bitmap** | Chosen. No rule for receivers changes, so a corrupt directory gains nothing |

Trees charged among 1,000 simulated peers, of which 20% drop. One run each; 15% are cut off with the directory in both directions, unless stated.

| Cut | Before | With the poll |
|---|---|---|
| 3, 6.5, 10, 30 and 50 s | 1,598, 1,362, 2,043, 1,362 and 2,732 | 0 |
| 10 s, only inbound or only outbound | 2,043 each | 0 |
| 10 s, 45% | 1,242 | 0 |
| 10 and 30 s, with one other peer | 2,736 and 1,596 | 0 |
| 10 s, from 50 ms after the start of a poll | 2,043 | 0 |
| 10 s, from 80 ms and from 110 ms after it, with 10% churning | Not run | 1,241 and 0 |

No poll can remove the last case, a cut between the replies and the bitmap's first hop. Its three rounds cost 1, 7 and 31% of a budget, against
94 to 100% for a cut of 10 s without the poll. `split-directory.toml` named 0.2 and 1.0% of the broadcasts at 1,000 peers afterwards, and 0.9% at 2,000. Its control named 42%.
In `turn.toml` at 1,000 peers, p99 for three seeds went from 25.6, 25.9 and 26.2 s to 25.9, 26.2 and 25.7 s.

## Why there are two exemptions

A bitmap that arrives while the node is not ready is in time for all rounds, and one read after a pause only for later rounds. I tried each rule for both cases.

| One rule | Result |
|---|---|
| In time for all rounds | A split round just before a pause goes uncharged |
| In time for later rounds only | After a cut of 5 s with the directory in the majority, 46 of the minority's 118 honest nodes paid a whole budget for equal lists. Such a bitmap replaces the older ones, so that replays cannot fill the table, and was compared with none |
