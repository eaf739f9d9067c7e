# With few relays, surplus desks got no link

An independent test of the receiving side found it: 4 relays served 76 other desks, and 15 of them stayed without a tip.

**Cause.** A relay accepted 64 inbound links, whatever the roster.

**Fix.** The limit is the larger of 64 and 16 times the members per relay.

**Test.** `TestFewRelaysAcceptALinkFromEveryMember`.

**Cost.** Such a relay needs the memory and upload for those links.
