# A revoked majority accepts tips until it reaches the service

**Not promised. Found by** a review of [the earlier fix](revoked-majority-accepts-tips.md), and then shown on real processes in 2 of 2 runs.

**Symptom.** Three of four relays were revoked while down, and started while the service was down. They answered 201 for a tip that no member got.
This is beyond the fault bound. A backup from before their revocation that is restored then takes them for the network, but [the members refuse its rosters](revoked-relays-confirm-recovery.md).

**Cause.** They are a majority of the only roster that they know.

**Why no fix is possible.** Compare a network in which the same relays restart during an outage of the operator, and nobody was revoked. Their disks and the packets that
they receive are the same, since no member contacts a revoked relay. There they must take and deliver tips, because no outage of the operator or the directories may stop delivery. A notice from the members would not change that,
because the same two runs exist with the members cut off.
A roster that expires would end that promise, and still accept tips until its expiry.

A second review confirmed the argument. It also covers acceptance: in the run without a revocation, a quorum of directories and most relays must accept tips without the operator.
The [list of revocations](../revocation-log.md) does not help, because these relays never see a roster that has it.

**Narrowed by checkpoints.** The tip now stays pending, in 2 of 2 runs. By reading, it is accepted only if those relays also were a quorum of the directories.

**Test.** `TestRevokedMajorityAcceptsNothingWhileTheServiceIsDown`. The script that demanded a refusal was deleted, because no program can pass it and keep that promise.
