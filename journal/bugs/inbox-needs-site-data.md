# The inbox did not start in a browser that blocks site data

**Found.** An independent test of the web inbox: it stayed at "Connecting…".

**Cause.** A module read `localStorage` while it loaded.

**Fix.** The muted tags and the session stay in memory then.

**Test.** `TestInboxStartsWithoutSiteData`.

**Cost.** None.
