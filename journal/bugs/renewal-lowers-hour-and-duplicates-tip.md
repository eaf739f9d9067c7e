# An honest desk renewed a tip for an earlier hour, and nodes delivered it twice

An independent test of [renewal](withheld-tip-fails-before-expiry.md) found this break of P2 in 5 of 36 channels.

**Cause.** A channel's pending tips were renewed for one newly drawn hour, which could be below a successor's postdated one. The lookup of an original omits earlier hours.

**Fix.** That hour is at least the hour of each tip that is renewed.

**Tests.** `TestRenewalLowersNoHour` and `core/renewal_lowers_hour_and_duplicates_tip`. That script also passes with only [the readers' protection](sender-repeats-own-id.md), which a restart defeats.
