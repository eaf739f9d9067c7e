package checker

// PoolSample describes the relays that senders sample at one moment.
type PoolSample struct {
	Seconds float64 `json:"at_s"`
	// ColluderShare is the colluders' share of those relays.
	ColluderShare float64 `json:"colluder_share"`
	// HonestExcludedShare is the share of honest relays left out for failing path probes.
	HonestExcludedShare float64 `json:"honest_excluded_share"`
	HopSuccess          float64 `json:"hop_success"`
}
