# Strict priorities on each uplink, and requests that follow spare upload

The rules are in [the protocol](../docs/protocol.md#gossip).
