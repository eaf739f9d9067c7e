# A tip with many retries got too short a deferral after an outage

An independent test of the deferral saw 7 of 48 desks send within 200 s of their return, where 0.4 were expected.

**Cause.** A tip that is limited to one burst an hour counted as deferred already.

**Fix.** The outage's deferral is added to that hour.

**Tests.** `TestManyArrivalsDoNotShortenTheDeferralAfterAnOutage` and `core/retries_shorten_deferral`.
