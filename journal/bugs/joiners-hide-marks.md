# The warning for invisible characters missed joiners, and found flags

**Found.** The documents admitted the joiners. An independent test of the web inbox saw Scotland's flag as six hidden
characters, and another that U+FFFC has no width and no warning.

**Cause.** Any joiner between two symbols or after an Arabic or Indic letter was exempt, and no tag character was.

**Fix.** Only the sequences of Unicode Emoji 15.0 are exempt from the sender's warning. Readers still see the joiners of
spelling without a label.

**Tests.** `TestFindCharacters`, `TestNoStandardEmojiIsFound`, `TestInboxShowsAndFindsTextInAnyForm`.

**Cost.** Correct Persian or Hindi text gets the warning, and `send --strict` refuses it. So do joined emoji of later Unicode
versions, until `tools/emoji` is run on their data.
