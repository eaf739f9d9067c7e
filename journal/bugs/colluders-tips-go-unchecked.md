# No checker looked at the colluders' own tips

**Found by** an independent review of the checks. P2 and P3 bind the reader, whoever has signed, but both drivers left those deliveries out of the record.

**Fix.** They are recorded, and their sequences must rise without a silent skip. That also finds a repeated ID.
Three kept schedules and 2 of the first 197 new ones then showed [sequences that fell](unlisted-successor-reorders-channel.md).

**Test.** `TestExcusesCoverOnlyTheirOwnCase`.
