# The web inbox could not list about 780 large pins

**Found.** By an independent test of the web inbox, from reading.

**Cause.** An envelope held 8 MiB, and the list of 1,000 pins can have 11 MiB. The page repeated its request for good.

**Fix.** An envelope holds 12 MiB.

**Test.** `TestResponseHoldsAFullListOfPins`.

**Cost.** None.
