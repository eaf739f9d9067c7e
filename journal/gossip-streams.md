# Gossip as acknowledged streams of each node's log

## Problem

Gossip has four jobs: spread a message with one copy per node, let a node catch up, repair gaps, and give a sender
evidence that its message has spread. The starting design had a mechanism for each, with short IDs salted per link.

## What went wrong on paper

- **A salt per link defeats "pull once".** Two neighbors announce one unknown message under two different short IDs, and
  the receiver cannot tell that they are the same. It also needs a table per link: 16 links × 30 s × 200/s × 12 bytes is
  1.2 MB, the whole budget of a simulated peer. So the *receiver* chooses one salt for all its links. A collision still
  harms only the node for which it was ground.
- **A window of recent IDs makes old messages circle.** A node that catches up appends old messages, and announces them to
  neighbors that have forgotten them, which then pull them again. My first fix was a second, long form of announcement.
  It went away when the durable index was keyed by the short ID itself: the salt is stored with the log, and any
  announcement of any age is one lookup. The price is a 64-bit identity per hour of messages. A false match needs
  360,000 / 2^64 per delivery at peak: once in 8,000 years for one desk, and once in two months of unbroken peak for some
  desk among 50,000.
- **Evidence per message does not survive a restart.** A sender that logged its own message and then crashed has lost the
  announcements that it saw. Nobody announces an old message again, a retry is a no-op at leaves that have it, and gossip
  must not ask on the outbox's behalf. The broadcast would stay pending until it expired.
- **Forwarding only after the predecessor** would have removed orphans from the protocol. But each message of a channel
  would then wait at its few leaves until gossip brought the previous one there, so a channel would move about one message
  per gossip delay.

## Choice

Each link streams announcements of the log in order, and the receiver acknowledges cumulatively after its sync.

| Job | Becomes |
|---|---|
| Live gossip | The stream from the log's end |
| Catch-up, and healing a partition in both directions | The stream from an earlier position |
| Evidence of spread | The fifth-highest acknowledgement among 8 outbound links: a position in the node's own log, for all messages alike |
| Flow control, backlog detection | The distance and the age of the acknowledgements |

Acceptance is then "my message's position is below that mark". Gossip never learns which messages are the node's own, and
the mark is one stored integer. Orphans get a third stream, and are announced again on delivery, so evicting one loses
nothing.

At first everyone announced everything on every link, even back to where it came from. [Gossip's
overhead](gossip-overhead.md) changed that.

## Measured

`treecast-lab sim scenarios/peak.toml`, 50,000 peers, first run of this design: 175 M deliveries, 75,515 duplicate bodies
(0.04%), ingress 1.26 with cover and all headers, and 0.85 frames per delivery.
