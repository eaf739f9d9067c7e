# Fewer frames per round

**Problem.** On [real machines](real-machines.md), each received packet costs about 110 µs in the hosts' tunnel, which is as much in all as the node itself. A node received 196 a second:
63 datagrams, 84 frames and about 50 acknowledgments. The aim was 100 packets, with 50 for frames and acknowledgments, and no slower p99. A second aim was 0.65 s for gossip.

**Result. Both aims are missed.** Frames fell by half among 10,000 simulated peers. Real hosts at 16 nodes per core received 125 packets a second after the first four changes below, and 109 with 16 stripes and longer slots.

Unless stated, figures are single simulator runs on the network of `peak.toml`, with 12 to 15 s of load. A temporary trace counted what an eighth of the honest peers received.

| 10,000 peers, seed 7; per node and second | fd35794c | d38dd19a |
|---|---|---|
| Frames with pushes | 52 | 30 |
| Other frames | 60 | 25 |
| Probes and replies sent | 16.9 | 10.6 |
| Syncs | 5.3 | 3.3 |
| Release to 99%: p50, p99 | 0.87, 1.03 s | 0.90, 1.07 s |
| Release to acceptance: p50, p99 | 4.32, 5.05 s | 4.01, 4.67 s |

The first column's trace counted sent frames, which include those for colluders and are about an eighth more than the received ones. The second build also has [shorter slots](shorter-slots.md) in a longer round.
**Gossip is 0.03 s slower**, because entry relays now gather for longer.

## Each change

| Change | Commit | Own gain | Price |
|---|---|---|---|
| A round's tips are sealed 750 ms after their release, and again once they are replicated | 4e269d1b | 1.6 checkpoints a second instead of 3.7. Among 2,000 peers, 74 frames instead of about 82, and 3.2 syncs instead of 4.4 | A channel's later tip waits for the round's seal |
| Offers and bitmaps ride on other frames | fd72b0a7 | 51 frames instead of 74 | Routes can be 2 s old |
| Two probes per batch instead of four while the replies are as expected | b97b82c2 | 5.7 probes instead of 8.9, and as many replies | The estimates take up to twice as long to fall |
| A node with four empty stripes stops deferring at once | cacdb390 | Not measured alone | Nothing is deferred below about 80 tips per round |
| Directories take each stripe twice | b76a9597 | Among 5,000 peers, the p99 from release to acceptance is 4.8 and 4.5 s, instead of 5.5 s on both seeds | Twice the download at a directory |
| A pulled tip's offers are deferred if pushes have spread it | 86e3bf80 | 11.6 frames of offers instead of 13.4 among 5,000 | One bit per offer |
| Entry relays gather for 25 ms longer | 56006a37 | 30 frames with pushes instead of 34 among 10,000 | 0.02 s at the median |
| Routes are updated only in the rounds of an overload's stride, whose stagger allows for their size | 682a3a93 | In 40 s of `busy-hosts.toml`: 70% fewer misses, 43 frames instead of 53, and 13% more accepted tips | Up to 0.8 s more stagger |

`treecast-lab cost` with 48 processes confirms the first two rows: 42 frames a second instead of 74, 142 TCP segments instead of 202 with those of the API, and 197 wake-ups instead of 214.
**The CPU time did not differ**, at 3.04% of a core in one run each on a busy machine. Loopback makes packets cheap. That network is too small for the rule on probes.

## What protects senders

- **Bitmaps.** A node that still has one to send 1 s before its activation floods it as before. Among 10,000 peers, 99.9% arrived at least 1.3 s early. The other 0.1% were not traced; a restart would explain them.
- **Checkpoints** are still announced at once on five links. Of the arrivals of replicating ones, 0.07% took over 1.5 s and 0.004% over 2 s. A neighbor could stretch a head's timeout to 1.67 s, and now to 0.4 s.
- **Colluding parents** that begin to promise falsely and to drop all pushes delayed the last of 3,000 desks to 1.82 s, against 2.12 s before. That gain is from [hedged requests](causes-of-retries.md); deferral cost nothing there.
  Halving the request timeout instead gave 1.80 s with fewer duplicates, but a neighbor can stretch that timeout, so it was dropped uncommitted. Announcing every 100 ms instead of 400 gained 0.1 to 0.2 s for a quarter more frames.

## Tried and not kept

All rows have 5,000 peers and seed 5.

| Option | Release to 99%: p50, p90, p99 | Why not |
|---|---|---|
| None | 0.87, 1.00, 1.17 s | |
| Pushes as datagrams with one parity packet, as a change to the simulator's loss model | 0.77, 0.96, 1.19 s | See below |
| That with 16 stripes | 0.86, 0.99, 1.22 s | It saves 11 frames, but only with datagrams |
| A second parent for subtrees from about 32 nodes (dcc65ff4) | 0.88, 1.01, 1.15 s | No clear gain |
| That from about 8 nodes | 0.87, 0.97, 1.05 s | 9% more bytes, and colluders can claim any subtree |

**Datagrams gain 0.10 s for the median tip and nothing at p99**, which is what the main job measures. The slowest tips are repaired by offers, with or without loss. Even then, half of the desks have a tip only after 0.66 s,
because the sync awaits most of a round. So 0.65 s is out of reach on uplinks of 20 to 50 Mbit/s. Datagrams would also need congestion control, share the cells' socket, and could carry no offers or bitmaps. Their CPU time was not measured.

These were not built:

- **Parity across stripes** needs one node that has the whole round, which is a further hop.
- **Fewer stripes on busy hosts.** The trees are planned for their size, so using every other one doubles the load of their inner nodes. A stride of 2 already fills frames of about 60 kB.
- **One checkpoint per round.** Replication takes 1.0 to 1.3 s, which is just over a round, so acceptance would often wait for a whole further one.
- **A later deadline** of 800 ms saved 5 more frames among 10,000 peers, and cost 0.03 s at p90.

**What stands in the way** of 50 packets is 30 frames with pushes and their acknowledgments, which Linux does not delay for a round.

## Wrong guesses

- The first seal rule gave two listing checkpoints per round, because raft's window holds only half of one.
- A worst case that was 0.5 s slower looked like the price of deferral. It was the smaller survey: the clocks' errors at the start stayed in the estimates, and kept the slots extended. The full survey now lasts 30 s.
- The smaller survey made a fixed seed of a test at the fault bound lose its majority. Among 1,500 seeds both sizes lost it twice. A node that reaches under 80% of the relays now keeps the full survey.
