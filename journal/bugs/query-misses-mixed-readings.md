# Queries missed phrases with two word symbols, and words with a control character

**Found.** By an independent test of the clients, on real processes. `"Acme leased 5 km2"` missed `Acme™ leased 5 km²`, and `council` missed the word with U+0002 in it, as text from a PDF can have.

**Cause.** A tip had two readings: all word symbols as letters, or all as spaces. Controls, U+FFFC and U+1D159 only separated words.

**Fix.** Each distinct symbol, and the blank characters together, are one choice, and a tip has a reading for each combination. The third choice covers all further characters, which bounds a hostile tip to 8 readings.

**Test.** `TestQueryFindsVariantsOfAWord`.

**Cost.** Matching 4 KB of ASCII took 7.5 to 8.1 µs instead of 3.5 to 3.6, and a tip with 8 readings 750 to 840 µs instead of 115 to 120, in three alternating runs on a busy machine. The index is rebuilt.
