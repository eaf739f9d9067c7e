# Framed relays stayed excluded from a small network

**Found by** a random fault schedule.

**Symptom.** Three of nine relays framed the others, and tips were still pending after 20 minutes with 8 of 12 seeds.

**Cause.** After a crash of most honest relays, the monitor excluded three honest ones, which filled the bitmap's limit. The pools then had three honest and three colluding relays.
Each side failed half of its probes, so nobody else was excluded, and the three could not pass enough to return.

**Fix.** An excluded relay returns after its term and three forwarded probes, however many others were lost. [Debts](../disputes.md) also bound the framing.
An earlier fix readmitted all relays if the list was full and hops had failed for 30 s.

**Test.** The schedule `framed-relays-stay-excluded`.

**Failed attempt.** The schedule has the rules of large networks, which disable [the small network's way around a bitmap](exclusions-stop-small-network.md). With that enabled, 6 of 12 seeds
still failed, and 4 without those rules at all. Among 150 peers, none of 3 did.
