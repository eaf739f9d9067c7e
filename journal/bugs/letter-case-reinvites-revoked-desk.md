# A list in capital letters invited revoked desks again

**Found by** an independent test of the operator's tools, by reading.

**Symptom.** "GIESSEN", "ΚΌΣΜΟΣ" and "IŞIK" got invitations, although "Gießen", "Κόσμος" and "Işık" were revoked.

**Cause.** Names were compared in lower case, of which these letters have two forms.

**Fix.** A name that matches no stored key is looked up by Unicode case folding. The keys are unchanged, so no migration is needed, and
desks that were stored apart stay apart.

**Test.** `TestNameInCapitalsIsTheSameDesk`.

**Cost.** Such a lookup reads all names once per command. One list cannot have both "Maße" and "Masse".
