# `readmit` listed two relays at one address

**Found.** By an independent reading of the operator's tools, and then on real processes. A new relay had taken the address of an
unconfirmed one, and the roster then had both.

**Cause.** Only a join checked that an address is free.

**Fix.** `readmit` checks too, and lists the desk as a non-relay otherwise. A refusal would have let one desk block `readmit --all`.

**Test.** `TestReadmitGivesNoAddressToTwoRelays`.

**Cost.** That desk needs `rotate` to relay again.
