# A restoration showed a member as revoked, and `rotate` left its key valid

**Found by** an independent test of [the IDs of revoked desks](fork-admits-revoked-invitation.md), which caused it.

**Symptom.** A desk was invited in the backup, and was revoked, invited again and admitted afterwards. `recover` called it revoked, although it was a member under a placeholder. `rotate` then gave it a second index.

**Cause.** The recovery applied the revocation to the name, and `rotate` checks no revoked name against the placeholders.

**Fix.** While members lack their names, `rotate` refuses a desk without an index unless it was revoked after the recovery. That also covers a revocation before the backup, which a further independent test found.
`recover` says that such a desk may be among the recovered members, and `identify` ends its revocation.

**Failed attempt.** The first fix only cancelled the desk's invitations. That test showed that an import then invited a revoked desk again.

**Test.** `TestRestorationNeitherRotatesNorInvitesARevokedDeskThatMayHaveReturned`.
