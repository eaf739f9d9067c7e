# Overlapping outside faults gave a false violation

**Found by** an independent test of the lab.

**Symptom.** A host that was cut off for 60 s counted as present after a second, shorter entry had ended.

**Cause.** Each entry emitted its own end, and an absence is one bit.

**Fix.** An entry has no end while another of its kind continues.

**Test.** `TestOverlappingOutsideFaultsEndTogether`.
