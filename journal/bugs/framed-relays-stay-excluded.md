# Framed relays stayed excluded from a small network

**Found by** a random fault schedule.

**Symptom.** Three of nine relays framed the others, and tips were still pending after 20 minutes with 8 of 12 seeds.

**Cause.** After a crash of most honest relays, the monitor excluded three honest ones, which filled the bitmap's limit. The pools then had three honest and three colluding relays.
Each side failed half of its probes, so nobody else was excluded, and the three could not pass enough to return.

**Fix.** If the list is full and hops have still failed beyond the fault bound for 30 s, the monitor readmits the excluded relays. The honest majority then excludes the
colluders. Seeds 1 to 24 pass, and no acceptance takes over 250 s. A fifth colluding and a tenth offline do not fill the list.

**Test.** The schedule `framed-relays-stay-excluded`. On real processes with a drain limit of 400 s, one of two seeds left 169 tips pending before the fix, and neither does now.

**Failed attempt.** The schedule has the rules of large networks, which disable [the small network's way around a bitmap](exclusions-stop-small-network.md). With that enabled, 6 of 12 seeds
still failed, and 4 without those rules at all. Among 150 peers, none of 3 did.

**Cost.** Faults that keep the hop success that low readmit real droppers every 30 s or more.
