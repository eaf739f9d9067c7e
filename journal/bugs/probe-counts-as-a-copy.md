# The simulator took a path probe for a copy

**Found by** fuzz seed 2259.

**Symptom.** The checker reported 6 copies for one attempt.

**Cause.** It remembered one order per node, and the next order arrived before the ordered cell had left.

**Fix.** It remembers two.

**Test.** The schedule `order-overtakes-a-probe.toml`.
