# A restarted sender failed its tips after an epoch had voided its channel's latest listing

**Found by** an independent test of the core, on real processes with default parameters: 3 of 7 senders.

**Symptom.** A channel's first tip was accepted, its second was listed in a branch that a new epoch voided, and its third was pending. After a restart, the last two failed, and the third reached nobody.
The channel answered that the directories had no record of its last tip, which was false.

**Cause.** A channel stores only its latest listing. Voiding that lost the position of the accepted tip too, and the search resumed above that position. The check at the start then took a tip that it had not found for one that is not listed.

**Invariant.** A stored tip is sent until the chain gives its verdict.

**Fix.** That check fails no tip any more. The directories list a pending successor, or set it aside as an orphan until it fails. Its channel answers busy meanwhile, so it takes no tip that may be unlistable. The node is ready all the same.

**Test.** `TestRestartAfterAVoidListingFailsNoSuccessorOfAValidOne`.

**Cost.** A successor whose predecessor is really lost has a few more bursts, and fails 128 checkpoints later.

A restart while `--discard-history` lists a long history again was suspected of the same. The check waits until the node has offered its own log again, and that record survives a restart.
So only a desk whose log lacks its channel's last tip can end that channel early, which loses no tip.
