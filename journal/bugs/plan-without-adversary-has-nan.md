# `plan --adversary 0` computed NaN

**Found by** an independent test of the lab.

**Symptom.** The text showed NaN bits, and `--json` failed.

**Cause.** `listChains` divided by the number of chains, and `computeCrossingShare` by a layer's share of colluders.

**Fix.** Without colluders there are no chains, and the crossing share is a plain product.

**Test.** `TestModelAndPlanPrintText`.
