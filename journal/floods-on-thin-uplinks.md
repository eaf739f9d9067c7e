# A flood below the threshold rate

## Problem

Four members flooded 60 peers with uplinks of 10 Mbit/s. The network carried about 165 messages a second, and the threshold for
tokens is 450. A node counts announcements, but a stream's window holds those back too. Strict mode hardly ever began, every node
was backlogged, and of 312 submissions in 60 s, 47 were accepted and 117 stayed pending.

## Options

| Option | Result |
|---|---|
| A lower threshold | Wrong for every other uplink rate. On paper |
| A backlogged node turns strict by itself | Colluding neighbors or a slow downlink could make one node refuse tips and run reviews. Nodes with fast neighbors would keep taking the flood, and 7% of holders carry a message to all. On paper |
| Each relay reports its backlog in probe replies, and all turn strict when most do | Chosen |

The existing majority of the last 32 replies is wrong with probability 2·10⁻⁴ against 22% liars. That is too often for a decision that
is sampled continuously and lasts 20 s, so this one is a sequential test at 10⁻⁶.

A catch-up after a restart or a partition also has a lag and missing bodies, and strict mode is at its weakest after a loss of
disks. So a node reports saturation only if it fell behind from a caught-up state.

| `flood-thin-uplinks.toml`, 1,039 submissions | Accepted | Submit to acceptance, p99 |
|---|---|---|
| With the grace period of 15 s, and the usual timeout | 886 | 60 s |
| Without a grace period, and the timeout starts when the backlog has drained | 954 | 40 s |

With uplinks of 4 Mbit/s and a flood ten times as large, 456 of 610 were accepted and none stayed pending.

## What failed

At 3 Mbit/s, one node lost all its links as soon as tokens were required, and missed 48 accepted tips for the rest of the run. I
suspected the reviews. It was the directory: 1,000 tokens a second are over 2 Mbit/s of datagrams. The issuer now signs at
most what fits a quarter of its uplink.

## Cost

An honest overload of thin uplinks is now rationed too. With 60 peers at 6 Mbit/s and 200 tips/s offered for 120 s, accepted tips
fell from 14,971 to 13,446, and the p99 from submission to acceptance rose from 51 to 90 s. No promise was broken in either run.

## Not fixed

A neighbor can make one node strict by announcing messages that do not exist, because the count is of announcements. I found
that by reading and did not run it. Counting bodies would close it now that saturation is detected separately, but it
[reacted more slowly](member-floods.md).
