# The documented restoration invited a revoked desk again

**Found by** an independent test of the operator's tools.

**Symptom.** A desk had joined and was revoked after the backup. The repeated import marked it for mailing.

**Cause.** The revocation sat on a placeholder, which nothing asked the operator to name.

**Fix.** Such placeholders are `unconfirmed`, and `recover` lists them. `invite --csv` refuses before `recover`, and until each is
named or revoked by the operator. Holding back only the desks that the backup knew was rejected, because the list may have grown
since.

**Test.** `TestImportAfterARestorationInvitesNoRevokedDesk`.

**Cost.** One command per such member. A desk that was revoked without ever joining is in no roster, so the operator still has to
repeat that `revoke`.
