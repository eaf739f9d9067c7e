# A new network never became ready if most desks started just after its first roster

**Found by** two scripts for 1,000 members, whose set-up timed out in 4 of 6 runs. We first blamed the machine's load.

**Cause.** New relays start only once [the directory node's neighbors have their roster](one-neighbor-counts-as-spread.md), so this is a regression of that fix.
The service published rosters of 5, 27 and 999 members within 8 s, before that node had a link. Its random dials then had to find 4 running relays among 999.

**Fix.** In its first run, the service postpones a roster by up to 30 s, until that node has reached the network, if over 8 times as many desks have joined as there are relays.

**Tests.** `TestLargeSecondRosterWaitsForFirstContact`, and `large/large_first_batch_stalls_network`, which timed out after 240 s without the fix, and took 15 to 16 s in three runs with it.

**Cost.** A revocation in a network's first 30 s can wait too. A batch that outnumbers over 17 running relays still waits for the mean reachable share: 87 s in one run.
