# Wrong exclusions stopped a network of six relays

**Found by** a random fault schedule.

**Symptom.** Three of six relays flooded the others. The monitor excluded the honest ones, and 248 of 325 tips were
still pending after 20 minutes.

**Cause.** Senders followed the exclusions although the same bitmap said that most hops failed under them.

**Fix.** As for [an outdated bitmap](stale-bitmap-stops-senders.md), half of the rounds of a small network ignore
such a bitmap. All 325 tips are now accepted, with a p99 of 100 s. The slowest still took 100 to 1,240 s in eight runs, so all rounds now ignore a bitmap under which nine hops in ten fail. It then took 54 to 114 s in four.

**Test.** The schedule `honest-relay-excluded-among-six.toml`.
