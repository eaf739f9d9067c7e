# After 3 minutes with a wrong date, nodes dropped all new tips

An independent test of the core found it: 7 of 8 relays ran 4 days ahead, and afterwards acknowledged tips without taking them.

**Cause.** They had forgotten the keys of the present hour, which makes it expired for good.

**Fix.** Keys are forgotten by a clock that follows a jump of over an hour only after 6 hours of uptime. An expired announcement is declined, so it is no evidence of spread.
A wrong date that lasts that long, or over two starts, still stops delivery; tips then stay pending.

**Test.** `TestStartWithAWrongDateForgetsNoLiveHour` and `TestKeysAreForgottenAfterALongAbsence`.

**Cost.** After an absence, old keys stay on the disk for up to 6 more hours.
