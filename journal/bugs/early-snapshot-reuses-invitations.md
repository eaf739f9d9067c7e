# After a snapshot from before the first roster, used invitations admitted again

**Found by** an independent test of the operator's tools.

**Symptom.** After `readmit --invitations` and then `recover`, each member's invitation admitted a second desk.

**Cause.** `recover` took every confirmed invitation for one that was issued after the restoration.

**Fix.** It compares the invitation's revision with that of the restoration.

**Test.** `TestRecoveryCancelsConfirmedInvitationsOfAnEarlySnapshot`.

**Cost.** None.
