# Forwarding at the peak rate, chat templates and notifications

In a study of d30afc45, `forward` posted 11 tips/s to a webhook that took 50 ms, and repeated one refused tip until it was stopped. A mock
of Slack refused its body. Nothing notified a journalist.

## The rate

Each tip waited for its request and for a synced rewrite of the cursor file. The log's order differs between desks, so only two
orders mean anything: a channel's, and a tip's among its amendments. A queue keeps those, with 32 requests at once, and posts 605 tips/s.
The cursor is overwritten in place without a sync, so a kill repeats no more than before, and a power failure repeats the last seconds.
One channel still gets under 20 requests a second, and then needs batches.

## Dead letters

A status does not tell a refused tip from a broken webhook: a wrong format gives 400 to all, and a firewall gives 403 to one. A rule
by status would move a whole feed to the file during an outage. So a tip becomes a dead letter only if the webhook has accepted another entry
between its first and its last refusal. That needs another entry to pass it. Any may after 400, 413 or 422. After other
statuses its channel waits, because letting that pass would reorder it at the end of every outage. With one request at a time, a
tip that gets 403 or 500 therefore still stops the feed. A refused batch is halved until the cause is alone.

## Templates

A template with an escaping function is unsafe whenever its author forgets that. So a JSON template is parsed first and only its strings are
filled, and no template gets the raw text. Slack, Markdown and HTML escape differently, so markup characters become full-width ones
instead. URLs are broken too, because a chat server that fetches one tells its sender which desk has matched. ntfy 2.21.0 took hostile
tips of 4,096 bytes as plain messages (`TestRealNtfyServerTakesTipsAsText`). No real Slack or Mattermost was tried.

## Notifications

The first version passed its test, which grants the permission through the browser's debugging protocol. In a real window, Chromium asks
the user of a `file:` page, answers `granted`, stores nothing and shows no notification. The node serves no page
[on purpose](bugs/forged-page-gets-inbox-tip.md), so the page now plays a tone and counts in its title wherever it lacks the permission.
