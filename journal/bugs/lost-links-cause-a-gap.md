# Relays that only lost their neighbors caused a needless gap

**Found.** By the fault test `ReplacementAfterEachFaultOfAll` on a loaded machine. Every node got a time gap of 20 s, and lacked nothing.

**Cause.** An epoch that replaces a lost quorum has [a gap](too-few-holders-to-prove-a-loss.md) unless half of the relays remember all that they have confirmed since the head.
A relay dated that memory from the last moment at which it had no current neighbors. The test pauses or cuts off 6 of 14 relays, so two of the other eight sufficed, if they took over 10 s to replace their links.

The failure itself did not repeat in 7 runs. In six of them, which logged the reports, the epoch after the pause came 19 to 20 s after the head, and one relay once reset its date during a partition.

The same rule missed a suspended machine, whose links stay current by its own clock.

**Fix.** Links say nothing about memory. A relay's date is now the start of its process, or the last forward jump of over 6 s in its local, wall or network time (`node/continuity.go`). A restored snapshot of a machine shows as such a jump.

**Test.** `TestOnlyAPossibleRollbackInterruptsFollowingTheChain`, whose partition and suspension failed before.

**Failed attempt.** Three fault tests send a tip before they cut off a new network's only directory. Without it, two of three runs of `TestRelayOfALostSiteReturns` still had a gap.
That gap is right: their relays had started after the last checkpoint that they knew. The tips stay.
