# One bad sector in the manifest cost a desk its whole inbox

**Found by** a review of the manual's list of failures.

**Symptom.** A node refused to start if a byte of `inbox/manifest` was damaged or unreadable. Its user had to delete the inbox, which loses every tip below the floor and repeats the others.

**Cause.** The manifest holds the salt, the segments' checksum seeds and the progress, and was the only file of the log without a second source.

**Fix.** The file holds the manifest twice, in separate pages, and one rename still replaces both. A second file would need a rule for copies of different ages: the older one would make the start delete newer segments as garbage.

**Test.** `TestOpenSurvivesTheLossOfEitherPageOfTheManifest`.

**Cost.** The manifest is twice as large, and has at least 8 KiB.

**A truncated file** was refused unless it had exactly its first half. The start now finds the end of the first copy (`TestOpenSurvivesATruncatedSecondCopyOfTheManifest`).

**An unreadable end of the log** stopped the start after a crash too, although a power loss can tear just that sector. Readers get an entry only once its index entry is synced, so the size of the index bounds what they have had.
The node now starts if it can read each of those entries from the segment or from the index, and ignores the rest (`TestUnreadableEndOfOneFilePreventsNoStart`).

**What still stops a start, and why.** The loss of both copies of the manifest, or after a crash of both the record and the index entry of a tip in the last segment.
Readers may have had that tip, and it may be readable again later. A node that continued would deliver it twice or lose it, so it leaves that choice to its user.
