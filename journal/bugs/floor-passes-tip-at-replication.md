# The floor passed a tip as soon as it was replicated

Found by the random fault schedule 33301872. Two tips were listed just before an outage that outlasted the history. One checkpoint then declared them replicated and raised the floor past them.
Their sender accepted, while two online peers that had yet to fetch them got only a gap.

**Fix.** A tip's age counts from the checkpoint that replicates it, and no longer from its listing.

Test: `TestHistoryOfAMessageStartsAtItsReplication`.
