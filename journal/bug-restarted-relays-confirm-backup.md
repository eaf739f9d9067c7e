# Open: revoked relays that start after a restoration confirm the backup

An independent test of the operator's tools saw it in 2 of 2 runs. A revoked relay answered 201 for a tip that no member got, and a restarted valid member answered 403.

**Cause, by reading.** A relay keeps the refusal of its key only in memory. The service takes such relays for a majority, and publishes its gap of serials before `recover`.

No fix was built. Left to try: store the refusal, and publish the gap only after `recover`.

Expected failure: `commands/restarted_relays_confirm_backup`.
