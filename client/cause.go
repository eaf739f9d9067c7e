package client

// Further codes of a Warning that names why a node cannot work.
const (
	WarningRoundTripTooLong   = "round_trip_too_long"
	WarningRelayStorageFailed = "relay_storage_failed"
)
