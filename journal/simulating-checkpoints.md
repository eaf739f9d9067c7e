# What the simulator found in the checkpoints

The chain replaced the votes on paper first. These are the failures of its first simulations, and what was done about each.
The schedules are in `internal/lab/fuzz/testdata/`.

| Failure | Cause | Repair |
|---|---|---|
| Accepted tips were missing after a new epoch (`epoch-after-all-holders-restarted`) | All holders had restarted, and reported the head of a Progress that was 30 s old. The epoch voided the rest | A node restarts from its last stored checkpoint |
| A minority accepted a tip 4 s after a cut | A liar's answer to a poll claimed all future heights, and counted for 4 s | A claim counts up to the directory's head |
| The chain halted for good after all directories were erased | The base had unreplicated positions whose messages only they had held | A rebuilt index voids those positions |
| No gap after nearly all disks were erased | Nothing remembered the lost positions | `--discard-history`. The operator must know of the loss |
| Tips stayed pending for 6,000 heights after an outage of 60 hours | They were past their last renewal, and the chain had not closed their hour | They leave as they are, or fail after 2 minutes if their hour would expose the sender |
| Pool entries never left | Only a restarted node took their token for unspent, or their listing for void | Such entries leave after 256 checkpoints |
| Tips stayed pending after network time stepped back a day | Pools took their hour for a future one | Pools also take the hours that the chain's time has reached |
| Nodes changed branches after five of six directories were rolled back | They skipped 57 heights, and compared only adjacent ones | They also compare the monotonic fields. A fork can still go unnoticed |

## A flood on thin uplinks

With 3 Mbit/s at every node, a flood of 64 messages a second stopped the chain, so token mode never began, and 4 of 150 tips were accepted.
The leader sends each message five times, and had queued up to 2 MiB ahead of its heartbeats. Each row is one run, and includes the rows above it.

| Change | Token mode was announced after |
|---|---|
| At most 16 KiB and the last 0.5 s are uncommitted, and a growing pool counts as saturation | About 47 s |
| Gossip gets half of a directory's uplink | About 19 s |
| A window of 1 s, and a quarter second of the configured uplink | About 71 s |

The window of 0.5 s was given up, because it would limit directories whose commits take longer to about 20 messages a second (calculated).
The final version has 0.75 s, repeats a large append once a second, and compares the pool at checkpoints, not by a timer. With no grace on saturation,
tokens are enforced after 15 to 35 s in four seeds, and no promise is broken. Sending such a repeat without its entries failed: a rolled-back follower never caught up.

## Changes to the checks

- A sender that returns accepts what the chain replicated meanwhile, where the old outbox failed it. So the rule for minorities dates such an
  acceptance by the chain. If its listing is below the floor by then, P1 counts from the chain's decision too.
- The control `missed-ticks` has twice the channels. Its margin was within its noise: 0.108 ± 0.017 against 0.079, and now 0.127 ± 0.015 against 0.066.
- Offers carry no time any more. The controls `stop-on-arrival` and `continue-on-arrival` named 0% and 2.5% until colluders subtracted each link's delay
  and the weakened senders counted a pooled message as returned. They then named 39% and 35%.

## Seeds that were left open

None of them loses an accepted tip. The [review](review-of-the-checkpoints-tests.md) has decided them.

| Seed | Check | Cause |
|---|---|---|
| 3081 | P1, acceptance in a minority | Directories proved a height, could not sign for 85 s, and published the proof after a cut |
| 3158 | P1, acceptance in a minority | A sender received a checkpoint from before the cut from another node of its side, 7 s after the cut |
| 3164 | P5, `require_recovery` | Under the behavior `split`, senders withhold three tips by design, and the check allows no failure |
