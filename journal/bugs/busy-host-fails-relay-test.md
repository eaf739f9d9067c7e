# A busy host failed the relay test

**Found by** a review of the tests, whose helper repeated such a join up to 8 times.

**Symptom.** A desk with a fast link was refused, or silently became a member that does not relay. With 40 busy processes on the two cores
of `TestOrdinaryNetworks`, two runs needed 12 repeats.

**Cause.** One measurement of about a second decided, and a pause of either host lowers it.

**Fix.** The service measures a slow upload again every 2 s for a minute, and the tests repeat nothing. The first attempt stopped once two
rates agreed within 5%, but under that load the rates were as steady as those of a slow link.

**Test.** `TestSlowUploadIsMeasuredAgain`.

**Cost.** A desk whose link is too slow learns that after a minute instead of 5 s, and uploads up to about 100 MiB. A host that is too busy
for the whole minute is still refused.
