# After `recover --no-network`, a host could sign more rosters than its standby skips

**Found by** a review of the [gap of serials](equal-serial-undoes-revocation.md), and then shown on real processes.

**Symptom.** A partitioned host that signs over 200 rosters outranks the standby, so a relay that returns with the last one undoes a revocation.

**Cause.** The confirmation switched off the limit of 100 rosters that do not spread.

**Fix.** It restarts that count once. With the 100 before it, the host stays within the gap.

**Test.** `TestEachNoNetworkConfirmationPermitsABoundedRosterCount`.

**Cost.** A network that has no majority after 100 rosters needs the command again. [Repeats can exceed the gap](no-network-fork-undoes-revocation.md).
