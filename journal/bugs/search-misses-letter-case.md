# Search missed words in another letter case or normal form

**Found.** By an independent test of the clients. `istanbul` did not find `İstanbul`, nor `café` its decomposed form.

**Cause.** The search compared windows of the query's size in bytes, under simple case folding.

**Fix.** Both sides get Unicode's full case folding and NFC, with `i`, `ı`, `I` and `İ` as one letter. That is slow, so a
record is first compared by its folded characters without marks, which a table gives.

**Tests.** `TestSearchIgnoresLetterCaseAndNormalForm`, `TestAllCasesOfALetterFoldAlike`, `FuzzSearchTerm`,
`TestInboxShowsAndFindsTextInAnyForm`.

**Cost.** A search for words reads every byte instead of skipping to a rare one.
Over a million English messages it takes 1.2 s instead of 0.5 s at 100 bytes, and 4.7 s instead of 3.9 s at 4,096 bytes (one
run each, under different loads). Without the conversion of eight ASCII bytes at once, it was five times slower than before.
