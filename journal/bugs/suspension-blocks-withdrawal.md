# A suspended desk could not withdraw its offer to relay

**Found.** By an independent reading of the operator's tools, and then on real processes. `join --relay no` was refused, and the desk's
address was published once the operator had confirmed the invitations.

**Cause.** The suspension was checked before the repeat of a join.

**Fix.** A repeat with the same keys and no offer passes. The desk stays suspended.

**Test.** `TestSuspendedDeskCanWithdrawItsOfferToRelay`.
