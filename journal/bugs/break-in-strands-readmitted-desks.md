# The steps after a break-in stranded every desk if the thief had replaced all relays

**Found by** an independent test of the operator's tools, on real processes.

**Symptom.** 210 s after `readmit --all`, every desk still warned `revoked`.

**Cause.** The roster that readmitted them also changed the key of the operator's node, which was the only relay that could pass it on. They knew only its earlier key.

**Fix.** If an undo leaves too few relays for a roster, the service postpones `rotate directory` until the relays use a roster of the new signing key.

**Cost.** In that case the stolen node key is listed for one more roster.

**Test.** `TestDirectoryKeepsItsKeyUntilReadmittedRelaysAreBack`.

**Open.** An independent test of the fix found another form on real processes, which no test covers yet. With four directories, the desks stay stranded: the readmitting roster needs the quorum that the thief has revoked, and `appoint` takes only the thief's relays. `directories appoint directory` brought them back in one run, with a gap at every desk.
