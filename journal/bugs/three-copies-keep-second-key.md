# Open: after merges among three copies, a revoked desk can keep a key

**Found by** `TestForksUndoNoRevocation` with `-fork-copies 3`, in 5 of 1,000 seeds. It has not been shown on real processes.

**Symptom.** Two copies of the operator's state give one index to different desks. One adopts the other's roster, and takes the other desk's key for a new key of its own desk.
A later `revoke` of the other desk then misses that key.

**Cause.** A roster has no names, so only indirect signs show that an index was assigned twice.

| Form | Fix | Seed |
|---|---|---|
| The serials of both copies are close together | Any adoption contests an unspread index that this copy has assigned since its last restoration | 79 |
| The registry knows the key as another desk's. The first fix exposed this seed | That contests the index too | 107 |
| A copy replaces a key and adopts a roster without that index, so no ID shows the replacement | The adoption records one | 723 |
| A restored copy admits a desk, and is copied again before it has published. The third copy adopts the original's roster | None | 877 |

With these fixes, 1 of the 1,000 seeds fails.

**Failed attempt.** Contesting every unspread index with an unknown key passed all 1,000 seeds. But a desk that joined just before an ordinary backup, and has got a new key since, then lost its name and role, which failed two tests of plain recoveries.

**Tests.** `TestThreeCopiesUndoNoRevocation`. `TestCopyOfACopyUndoesNoRevocation` is expected to fail.

**Cost.** After an undetected rollback to the seconds in which a desk's first roster had not spread, that desk needs `identify` if it has got a new key since.
