# A roster that nobody could supply stopped every desk that had heard of it

A random fault schedule found it.

**Cause.** A node that had seen a newer roster's certificate counted that roster as in force. If its only holder went down between the offer and the first download,
its neighbors refused all tips until it returned or they restarted. In a small network that is every desk.

**Fix.** The roster does not count while 5 outbound neighbors lack it too and no link offers it. One honest neighbor that holds it overrules any liars, and the node is then
no worse off than after a restart. Forgetting the certificate was rejected, because the operator's service uses it to notice a restored snapshot.

**Test.** The schedule `only-holder-of-a-roster-goes-down`. With the script, 0 of 6 desks were ready 40 s after the service died, and all are with the fix.

**Cost.** None measured.
