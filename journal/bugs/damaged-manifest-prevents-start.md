# One bad sector in the manifest cost a desk its whole inbox

**Found by** a review of the manual's list of failures.

**Symptom.** A node refused to start if a byte of `inbox/manifest` was damaged or unreadable. Its user had to delete the inbox, which loses every tip below the floor and repeats the others.

**Cause.** The manifest holds the salt, the segments' checksum seeds and the progress, and was the only file of the log without a second source.

**Fix.** The file holds the manifest twice, in separate pages, and one rename still replaces both. A second file would need a rule for copies of different ages: the older one would make the start delete newer segments as garbage.

**Test.** `TestOpenSurvivesTheLossOfEitherPageOfTheManifest`.

**Cost.** The manifest is twice as large, and has at least 8 KiB.

**What still stops a start, and why.** The loss of both copies. And, after a crash, an unreadable end of the last segment that the index does not cover. Those bytes may hold tips that readers have had, or nothing, and may be readable again later.
A node that continued would deliver such tips twice or lose them, so it leaves that choice to its user.
