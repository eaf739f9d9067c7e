# A dead directory's last bitmap stopped senders for a day

**Found by** an independent test of overload and slow links.

**Symptom.** With four relays, one was stopped when the directory died, and then returned. No tip was accepted in 150 s.

**Cause.** The last bitmap was taken for the present. It left out the relay that had returned and kept the dead
directory, so every path crossed the directory.

**Fix.** Below 1,000 members, once the bitmap is outdated, a random half of a node's rounds leave out only the
directory. Whichever of the two views is right, at least half of the trees use it, and no member can influence the
choice.

**Test.** `TestSmallNetworkDoesNotRelyOnAnOutdatedBitmap`.

**Rejected.** A bitmap does not tell offline relays from excluded ones, so trusting every relay that answers a probe
would readmit the droppers for good. Larger networks keep the bitmap: their groups always have other relays, so wrong
entries slow them down and cannot stop them.

**Cost.** In a small network whose directory is dead, excluded droppers get half of their cells back.
