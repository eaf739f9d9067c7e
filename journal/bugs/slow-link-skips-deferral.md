# A desk that returned over a slow link sent its waiting tip without a deferral

An independent test of [renewal](withheld-tip-fails-before-expiry.md) saw 18 of 24 such tips arrive within seconds, which names their desks.

**Cause.** A node that warned `delay_too_high` renewed its tips, but had not resumed yet. When it did, no hour had passed.

**Fix.** A node renews only once it has resumed.

**Tests.** `TestNodeWithoutTreesRenewsNothingBeforeItsDeferral` and `core/slow_link_skips_deferral`.
