# A second `rotate` and `join` shut a desk out for a whole activation delay

**Found by** an independent test of the operator's tools.

**Symptom.** The desk was not ready for 23 s with a delay of 20 s.

**Cause.** `join` overwrote a pending key that a roster listed.

**Fix.** It keeps that key as superseded. The node changes to whichever new key takes effect first, and removes the superseded
ones with the last change.

**Test.** `TestKeyChanges/SecondJoinKeepsTheListedKey`.

**Cost.** One more key file per such join, until then.
