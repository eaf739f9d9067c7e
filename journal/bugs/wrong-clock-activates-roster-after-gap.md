# A fast clock's activation was not undone after a restoration

**Found by** an independent test of the fixes.

**Symptom.** A desk that started an hour ahead stayed busy while that roster was pending.

**Cause.** A node returns to its previous roster only if it has missed no serial, and the [gap of
serials](equal-serial-undoes-revocation.md) looked like that.

**Fix.** A gap of exactly that size counts as none.

**Test.** `TestPreviousRosterIsInForceOnlyInItsRoundsAndWithoutASkippedSerial`, and
`TestWrongClockMovesNoActivation/FastClockAndARosterOfACopiedState`.

**Cost.** A node that has missed exactly 200 rosters can return to the wrong one. The first roster of a new signing key
[still has the symptom](wrong-clock-activates-rotated-roster.md).
