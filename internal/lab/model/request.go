package model

import (
	"cmp"
	"fmt"

	"treecast/internal/format/roster"
	"treecast/internal/format/shape"
)

// Request holds the conditions, limits and search space of a plan.
type Request struct {
	Network Network `json:"network"`
	// PayloadSize is the mean size of a broadcast, in bytes.
	PayloadSize int `json:"payload_size"`
	// UplinkMbps is the upload rate of the slowest relay.
	UplinkMbps float64 `json:"uplink_mbps"`
	// MaxCellMbps limits the cell traffic in each direction at the full pace, and MaxQuietMbps
	// all traffic of a quiet network.
	MaxCellMbps  float64 `json:"cell_mbps"`
	MaxQuietMbps float64 `json:"quiet_mbps"`
	// MaxIngressRatio limits the ingress per payload byte at the network's load.
	MaxIngressRatio float64 `json:"ingress"`
	// MaxP99Seconds limits the p99 latency of one-shot broadcasts when the adversary drops
	// everything, and MaxChannelP90Seconds the p90 of a channel's.
	MaxP99Seconds        float64 `json:"p99_s"`
	MaxChannelP90Seconds float64 `json:"channel_p90_s"`
	// MaxConversationP99Seconds limits the p99 of TrafficConversation, or is 0 for no limit.
	MaxConversationP99Seconds float64 `json:"conversation_p99_s"`
	// MaxUnfilteredP99Seconds is MaxP99Seconds for pools that leave out nobody, or 0 for no limit.
	MaxUnfilteredP99Seconds float64 `json:"p99_unfiltered_s"`
	// ChannelLength is the length of a conversation that the plan should reach.
	ChannelLength int `json:"channel_length"`
	// MaxNamedShare limits the exposure of one-shot broadcasts.
	MaxNamedShare float64 `json:"named"`
	// MaxLinkedNamedShare limits the exposure of retried broadcasts and of channels.
	MaxLinkedNamedShare float64 `json:"linked_named"`
	// Fanouts are the shapes to search. If empty, those of every Family are.
	Fanouts    []shape.Fanout `json:"fanouts,omitempty"`
	BatchSizes []int          `json:"batch_sizes"`
	BurstSizes []int          `json:"burst_sizes"`
	// TrialCount divided by trialDivisor channels are sampled for each candidate.
	TrialCount int    `json:"trials"`
	Seed       uint64 `json:"seed"`

	// defaults supply the parameters that are not searched.
	defaults roster.Parameters
}

func (request Request) validate() error {
	if len(request.BatchSizes) == 0 || len(request.BurstSizes) == 0 {
		return fmt.Errorf("batch-sizes is %v and burst-sizes is %v; expected at least one of each",
			request.BatchSizes, request.BurstSizes)
	}
	for _, fanout := range request.Fanouts {
		parameters := roster.NewDefaultParameters(0)
		parameters.Fanout = fanout
		if err := parameters.Validate(); err != nil {
			return err
		}
	}
	limits := []limit{
		{"payload-size", float64(request.PayloadSize), 1, 4096},
		{"cell-mbps", request.MaxCellMbps, 0.01, 1000},
		{"quiet-mbps", request.MaxQuietMbps, 0.01, 1000},
		{"ingress", request.MaxIngressRatio, 1, 1_000_000},
		{"uplink-mbps", request.UplinkMbps, 1, 100_000},
		{"p99-s", request.MaxP99Seconds, 1, MaxLatencySeconds},
		{"channel-p90-s", request.MaxChannelP90Seconds, 1, MaxLatencySeconds},
		{"conversation-p99-s", request.MaxConversationP99Seconds, 0, MaxLatencySeconds},
		{"p99-unfiltered-s", request.MaxUnfilteredP99Seconds, 0, MaxLatencySeconds},
		{"channel-length", float64(request.ChannelLength), 1, roster.MaxAnonymousChannelLength},
		{"named", request.MaxNamedShare, 0, 1},
		{"linked-named", request.MaxLinkedNamedShare, 0, 1},
		{"trials", float64(request.TrialCount), 1000, 1_000_000},
	}
	for _, size := range request.BatchSizes {
		limits = append(limits, limit{"a batch size", float64(size), 1, 1024})
	}
	for _, size := range request.BurstSizes {
		limits = append(limits, limit{"a burst size", float64(size), 1, 16})
	}
	return cmp.Or(request.Network.Validate(), checkLimits(limits...))
}

// constraint is a limit on traffic or latency.
type constraint struct {
	// name is that of its flag.
	name     string
	getLimit func(*Request) *float64
	isMet    func(request Request, design Design) bool
}

var constraints = []constraint{
	{"cell-mbps", func(request *Request) *float64 { return &request.MaxCellMbps },
		func(request Request, design Design) bool { return design.ComputeCellMbps() <= request.MaxCellMbps }},
	{"quiet-mbps", func(request *Request) *float64 { return &request.MaxQuietMbps },
		func(request Request, design Design) bool { return design.ComputeQuietMbps() <= request.MaxQuietMbps }},
	{"ingress", func(request *Request) *float64 { return &request.MaxIngressRatio },
		func(request Request, design Design) bool {
			return design.ComputeIngressRatio(request.PayloadSize) <= request.MaxIngressRatio
		}},
	{"p99-s", func(request *Request) *float64 { return &request.MaxP99Seconds },
		func(request Request, design Design) bool {
			return newLatencyModel(design, TrafficOneShot, true).computeTail(request.MaxP99Seconds) <= 0.01
		}},
	{"channel-p90-s", func(request *Request) *float64 { return &request.MaxChannelP90Seconds },
		func(request Request, design Design) bool {
			return newLatencyModel(design, TrafficChannel, true).computeTail(request.MaxChannelP90Seconds) <= 0.1
		}},
	{"conversation-p99-s", func(request *Request) *float64 { return &request.MaxConversationP99Seconds },
		func(request Request, design Design) bool {
			return request.MaxConversationP99Seconds == 0 || design.Parameters.MergeLayer == 0 ||
				newLatencyModel(design, TrafficConversation, true).computeTail(request.MaxConversationP99Seconds) <= 0.01
		}},
	{"p99-unfiltered-s", func(request *Request) *float64 { return &request.MaxUnfilteredP99Seconds },
		func(request Request, design Design) bool {
			return request.MaxUnfilteredP99Seconds == 0 ||
				newLatencyModel(design.removeDirectory(), TrafficOneShot, true).computeTail(request.MaxUnfilteredP99Seconds) <= 0.01
		}},
}

// findViolation returns the first constraint that design does not meet, or nil.
func (request Request) findViolation(design Design) *constraint {
	for index, checked := range constraints {
		if !checked.isMet(request, design) {
			return &constraints[index]
		}
	}
	return nil
}

// relaxationShare is how much a constraint is relaxed to see whether it binds.
const relaxationShare = 0.1

// relaxConstraint returns the request with a higher limit. Of the ingress, only the overhead grows.
func (request Request) relaxConstraint(relaxed constraint) Request {
	value := relaxed.getLimit(&request)
	if value == &request.MaxIngressRatio {
		*value -= relaxationShare / (1 + relaxationShare)
	}
	*value *= 1 + relaxationShare
	return request
}
