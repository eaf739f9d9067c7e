# Desks disagreed on two corrections with the same revision

**Found.** By the developers, as a remainder of [another fix](restart-repeats-revision.md).

**Cause.** The position in the desk's own log broke the tie.

**Fix.** The higher ID wins. That can be the earlier correction, so a client still has to pass `last_revision`.

**Test.** `TestStatusDependsOnlyOnTheAmendmentsThatTheDeskHasHad`.
