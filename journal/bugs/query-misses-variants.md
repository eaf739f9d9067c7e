# Queries missed other dashes, fillers, half-width kana and words before a symbol

**Found.** An independent test of the clients: `O'Brien`, `"Acme"` and `ガソリン` did not find ``O`Brien``, `Acme™` and `ｶﾞｿﾘﾝ`.

**Cause.** The folding had lists in place of Unicode's properties, decomposed symbols into the preceding word, and composed marks before it widened them.

**Fix.** It uses `Dash` and `Other_Default_Ignorable_Code_Point`, and widens before NFC. No property selects the apostrophes, so they stay a list. A space around each such symbol would have lost `km2` in `km²`, so a payload with one is searched in both readings. `KeyVersion` is 2.

**Test.** `TestQueryIgnoresEveryKindOfDashAndInvisibleCharacter`, `TestQueryFindsVariantsOfAWord`.

**Cost.** Stored indexes are rebuilt once. A payload with such a symbol is folded twice, and `"co"` finds `CO₂`. The time was not measured.
