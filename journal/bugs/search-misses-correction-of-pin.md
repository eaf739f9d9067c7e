# A search missed the correction that a pin showed

**Found.** By an independent test of the web inbox.

**Cause.** The list of pins tested only each pin's own text. After retention, the correction was no entry of its own either.

**Fix.** A pin also matches by its amendment.

**Test.** `TestPinMatchesByItsAmendment`.

**Cost.** None.
