# One admission rate, from what the relays' uplinks carry

The rules are in [the protocol](../docs/protocol.md#overload). They replace [the earlier controls](overload-control.md).
