# A failed read of a key file delivered tips twice

Found by an independent test of the receiving side.

`readChecksummed` discarded the error of a read, such as `ENOMEM`, and marked the file as damaged. Lookups of removed entries then answered "absent", and a reader got sequences 1 to 20 twice.

The error now reaches `Find`, whose caller asks again; see [the account of failed reads](read-outage-hides-intact-tips.md).

Test: `TestUnreadableKeyFileLosesNoKey`.
