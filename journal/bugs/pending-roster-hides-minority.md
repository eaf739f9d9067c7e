# With a pending roster, `revoke` exited with 0 in a minority partition

Found by an independent test of the fixes.

The pending roster had spread before the cut, and one relay still answered probes. `revoke` took both as proof that the next roster would spread too.

Answers now count only while the probes prove a majority. That proof lasts for up to 4 s after a cut, so `revoke` also awaits one whose probes all began after the revocation was stored. With a pending roster, that adds the length of a proof to the command.
An independent test found [a state that this fix missed](catching-up-hides-minority.md).

Tests: `TestAnswersOfAMinorityAreNoEvidenceForARevocation` and `TestProofFromBeforeARevocationIsNoEvidence`.
