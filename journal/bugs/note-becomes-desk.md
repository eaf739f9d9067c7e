# A note below a spreadsheet's list became a desk

**Found by** an independent test of ordinary set-ups.

**Symptom.** `Last updated in January,,` got an invitation.

**Cause.** Only a row without separators counted as a note, and a spreadsheet pads every row.

**Fix.** A row with only a name and numbers refuses the file if its position sets it apart from the desks: at the top, at the end, or after an empty row.

| Attempt | Result |
|---|---|
| Skip all rows after an empty one | Rejected. It silently loses desks |
| Refuse every row with only a name | Rejected. The other columns are optional |
| Refuse any last group of such rows | Refused a list of names with an empty row near its top. The group must now be short |
| Refuse such a row after any complete rows | Refused a correction of two desks. It now takes two complete rows |

**Tests.** `TestNoteDoesNotBecomeADesk`. `TestTextInAnotherEncodingIsNamed` covers files and arguments that are not UTF-8.

**Cost.** A real desk in such a position has to be moved or given a value. A note directly below a list that has other rows with only a name cannot be told from a desk.
