# A desk that was cut off spread a roster whose new relays could not start

**Found by** an independent test of the fixes.

**Symptom.** With the directory node cut off, all desks lost their majority. Two earlier fixes had caused this together.

**Cause.** A cut-off node fetched any newer roster, while the service withheld an unspread one from its new relays.

**Fix.** A member fetches a roster only if it has spread, or if the member has seen its certificate already.

**Test.** `TestNodeFetchesNoRosterThatHasNotSpread`.

**Cost.** A stranded desk waits while the directory node is cut off too.
