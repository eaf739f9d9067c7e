# Open: a note below a list of bare names becomes a desk

**Found by** an independent test of ordinary set-ups.

**Symptom.** `Last updated in January,,` got an invitation.

**Cause.** Only a row without separators counted as a note, and a spreadsheet pads every row.

**Fix.** A row with only a name and numbers refuses the file if its position sets it apart from the desks: at the top, at the end, or after an empty row. It does so anywhere if the list has at least as many complete rows, because a heading between two groups has no such position.

| Attempt | Result |
|---|---|
| Skip all rows after an empty one | Rejected. It silently loses desks |
| Refuse every row with only a name | Rejected. The other columns are optional |
| Refuse any last group of such rows | Refused a list of names with an empty row near its top. The group must now be short |
| Refuse such a row after any complete rows | Refused a correction of two desks. It now takes two complete rows |

**Tests.** `TestNoteDoesNotBecomeADesk`. `TestTextInAnotherEncodingIsNamed` covers files and arguments that are not UTF-8.

**Cost.** Such a real desk has to be given a value.

**Why the rest stays.** In a list in which most desks have only a name, an adjacent note has the same bytes as one more desk, and any text is a valid name. So a parser can only accept both files or refuse both.
To refuse both is to refuse every plain list of names, which the guide permits and earlier releases import. A list of words such as "updated" would miss other notes and languages, and refuse real names.
Its invitation has no email address, and admits nobody unless the operator hands it out.
`TestNoteBelowBareNamesDoesNotBecomeADesk` is expected to fail.
