# A restoration showed a member as revoked, and `rotate` left its key valid

**Found by** an independent test of [the IDs of revoked desks](fork-admits-revoked-invitation.md), which caused it.

**Symptom.** A desk was invited in the backup, and was revoked, invited again and admitted afterwards. `recover` called it revoked, although it was a member under a placeholder. `rotate` then gave it a second index.

**Cause.** The recovery applied the revocation to the name, and `rotate` checks no revoked name against the placeholders.

**Fix.** While members lack their names, a recovery only cancels such a desk's invitations, and prints its name.

**Test.** `TestRestorationRevokesNoDeskThatMayHaveReturned`.
