# `appoint` could take a directory's key from a host that was being replaced

**Found by** an independent test of the operator's tools, as a lead. A unit test confirmed it.

**Cause.** While a roster is pending, a call falls back to the relay's entry in the roster in force. If the desk had just joined from a new host, the earlier host answered, and the epoch named its key, which a thief may have.

**Fix.** The request for a key does not fall back to an entry with another identity and another address. `appoint` fails until the new host answers.

**Test.** `TestHostThatIsBeingReplacedGivesNoDirectoryKey`.

**Cost.** Such a desk can be appointed only once its roster is in force.
