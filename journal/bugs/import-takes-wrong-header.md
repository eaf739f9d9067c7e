# `invite --csv` took a title or a data cell for the header

**Found by** an independent test of the operator's tools.

**Symptom.** It invited the wrong names, or lost `relay=no`, with exit code 0.

**Cause.** The widest row with a name column won, under any separator.

**Fix.** The first such row counts, unless it can only be a title. If a later row has as many known columns and could be data too,
the file is refused with both line numbers. Ranking by known columns alone was rejected, because the row `North,desk,email` would
outrank the header `name,role,contact`.

**Test.** `TestTitleOrCellIsNeverTakenForTheHeader`.

**Cost.** Some files that were read correctly by chance are now refused.
