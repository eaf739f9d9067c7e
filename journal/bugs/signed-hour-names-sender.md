# A tip that waited through an outage named its sender by its hour

The threat model listed this as an exception to P4. By [calculation](../signed-hour.md), a deferred tip still fits only 1.5 honest desks among 2,000 after an outage of 8 hours.

**Cause.** The signed hour shows when the desk went down, and a deferral only blurs when it returned.

**Fix.** The node estimates how many desks would fit, with the same model. Below 20, which is 5%, it sends no further attempt. The tip is accepted if an earlier
attempt has arrived, and otherwise fails, with the warning `broadcast_withheld`. The test is `TestPassedHourThatTooFewDesksFitIsNotSent`.

| Option | Why it was not chosen |
|---|---|
| Fail a tip whose hour passed over an hour ago | A shorter outage still leaves under 2 desks among 1,000. Among 50,000 it fails tips that a deferral hides |
| Sign again | The ID that the API has returned changes, and after a time gap the node cannot know that the first version was not delivered |

The first option was tried in a Monte Carlo run of that churn model, outside the simulator, with colluders that name the desk whose outage best fits the hour and the release.
Of the deferred tips whose hour had passed by under an hour, they named 69% among 1,000 members, 49% among 2,000 and 16% among 10,000, of over 2,000 tips each.
For under 10 minutes it was 75%, 57% and 22%.

**Cost.** From 1,000 to about 13,000 members, an undelivered tip fails if its hour passes during an outage, even by seconds: 1.5% after 10 minutes, 14% after 30, and all after two hours.
Its user must submit it again. That holds even if the whole network was down, which a node cannot prove. With `large_network_rules`, `scenarios/controls/signed-hour.toml`
failed 83 of 236 tips, and the random schedules 59 and 164 reported their failed tips as violations. Those runs took their few dozen peers for the size of the network.
`large_network_rules` now stands for 50,000 members, so they defer as before, and no random schedule reaches this rule before 12 hours.

This rule lost tips, and [renewal](withheld-tip-fails-before-expiry.md) has replaced it and its test.
