# Open: an epoch needs a checkpoint that only colluders hold

Found by the random fault schedule 44006978, far beyond the fault bound: 31% collude, and every honest node is either frozen or erased.

**Cause.** The next epoch keeps four positions whose checkpoint only colluders have, and they serve nothing. No honest node can verify the chain across those positions, so nothing is accepted any more.
The checker reports no lost tip. An epoch that discards the history should end it, but that was not run.

**No fix was tried.** The operator's command checks for holders only up to the replicated position, and believes a relay's claim. The simulator's operator does not check at all.
Starting from the last replicated checkpoint after a lost quorum would not depend on such claims.

Expected failure: `TestOpenSchedulesKeepThePromises`.
