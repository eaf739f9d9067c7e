package scenario

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/format/shape"
	"treecast/internal/host/tomlfile"
)

// Overrides replace values of a scenario file. A nil field replaces nothing.
type Overrides struct {
	PeerCount *int
	Seed      *uint64
	Fanout    shape.Fanout
}

// Load reads and parses the scenario file at path.
func Load(path string, overrides Overrides) (*Scenario, error) {
	document, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read scenario: %w", err)
	}
	scenario, err := Parse(document, overrides)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	scenario.Name = strings.TrimSuffix(filepath.Base(path), filepath.Ext(path))
	return scenario, nil
}

// Parse decodes a scenario, fills in defaults, applies overrides and validates the result.
func Parse(document []byte, overrides Overrides) (*Scenario, error) {
	scenario, err := parseWithStandbys(document, overrides, 0)
	if err != nil {
		return scenario, err
	}
	if standbyCount := scenario.countStandbys(); standbyCount > 0 { // The default parameters depend on the relays too.
		return parseWithStandbys(document, overrides, standbyCount)
	}
	return scenario, nil
}

func parseWithStandbys(document []byte, overrides Overrides, standbyCount int) (*Scenario, error) {
	document = bytes.TrimPrefix(document, []byte("\uFEFF"))
	// The default parameters depend on the peer count, which the first pass reads.
	var firstPass Scenario
	if err := tomlfile.Decode(document, &firstPass); err != nil {
		return nil, err
	}
	peerCount := *cmp.Or(overrides.PeerCount, &firstPass.PeerCount)
	scenario := newDefaultScenario(peerCount)
	readerShare := firstPass.Network.SlowShare
	if firstPass.Network.HasNATReaders {
		readerShare += firstPass.Network.NATShare
	}
	relayCount := int(math.Round(float64(peerCount) * (1 - readerShare)))
	if _, err := roster.NewParameters(peerCount, relayCount-standbyCount, func(parameters *roster.Parameters) error {
		scenario.Parameters = *parameters
		err := tomlfile.Decode(document, scenario)
		*parameters = scenario.Parameters
		return err
	}); err != nil {
		return nil, err
	}
	if firstPass.Parameters.MaxChannelLength != 0 {
		scenario.Parameters.NotAnonymous = 1 // Nodes otherwise end channels at the limit of their leak budget.
	}
	if err := scenario.fillListDefaults(document); err != nil {
		return nil, err
	}
	if err := scenario.validate(findKeyLines(document)); err != nil {
		return nil, err
	}
	if peerCount < MinPeerCount || peerCount > roster.MaxMemberCount {
		return nil, fmt.Errorf("the peer count is %d; expected %d to %d", peerCount, MinPeerCount, roster.MaxMemberCount)
	}
	scenario.scaleTo(peerCount)
	scenario.deriveHistory(firstPass.Parameters)
	if overrides.Seed != nil {
		scenario.Seed = *overrides.Seed
	}
	if overrides.Fanout != nil {
		scenario.overrideFanout(overrides.Fanout, firstPass.Parameters)
	}
	if scenario.CipherSuite == CipherSuiteAuto {
		scenario.CipherSuite = CipherSuiteFast
		if peerCount <= MaxRealCipherPeerCount {
			scenario.CipherSuite = CipherSuiteReal
		}
	}
	return scenario, scenario.Parameters.Validate()
}

// overrideFanout keeps the merge_layer and thinning_layer of explicit, which has only the file's keys.
func (scenario *Scenario) overrideFanout(fanout shape.Fanout, explicit roster.Parameters) {
	if parameters := &scenario.Parameters; !slices.Equal(parameters.Fanout, fanout) {
		parameters.Fanout, parameters.MergeLayer, parameters.ThinningLayer = fanout, explicit.MergeLayer, explicit.ThinningLayer
	}
}

func newDefaultScenario(peerCount int) *Scenario {
	return &Scenario{
		Seed: 1, CipherSuite: CipherSuiteAuto, PeersPerHost: 1, Scale: ScaleNone, WarmUp: 12, DrainLimit: 120,
		Parameters: roster.NewDefaultParameters(peerCount),
		Network:    Network{SlowUplinkMbit: 2},
		Presence:   Presence{NightHours: 14},
		Clock:      Clock{FarOff: 3600},
		Adversary:  Adversary{Behavior: BehaviorRelay, Probability: 1},
	}
}

// fillListDefaults sets the defaults of list entries, which do not exist before decoding. Zero is
// a value like any other, so it looks for the keys in document, which has been decoded before.
func (scenario *Scenario) fillListDefaults(document []byte) error {
	var entries struct{ Phase, Fault []map[string]any }
	if err := toml.Unmarshal(document, &entries); err != nil {
		return err
	}
	for index, entry := range entries.Phase {
		phase := &scenario.Phases[index]
		setDefault(entry, "payload_size", &phase.PayloadSize, Range{message.MaxPayloadSize, message.MaxPayloadSize})
		setDefault(entry, "burst_window_s", &phase.BurstWindow, min(1, phase.Duration))
		setDefault(entry, "channel_length", &phase.ChannelLength, int(scenario.Parameters.MaxChannelLength))
	}
	for index, entry := range entries.Fault {
		fault := &scenario.Faults[index]
		setDefault(entry, "until_s", &fault.Until, maxSeconds)
		setDefault(entry, "when", &fault.When, KillWhenAccepted)
		setDefault(entry, "hosts", &fault.HostCount, 1)
		setDefault(entry, "count", &fault.Count, 1)
		setDefault(entry, "disk", &fault.Disk, DiskKept)
		setDefault(entry, "rollback_s", &fault.Rollback, 5)
		setDefault(entry, "direction", &fault.Direction, DirectionBoth)
	}
	return nil
}

// setDefault sets variable unless entry has key, in any letter case.
func setDefault[Value any](entry map[string]any, key string, variable *Value, value Value) {
	for written := range entry {
		if strings.EqualFold(written, key) {
			return
		}
	}
	*variable = value
}

// scaleTo changes the peer count. A host keeps its share of the network.
func (scenario *Scenario) scaleTo(peerCount int) {
	treesPerRound := float64(scenario.Parameters.TreesPerRound)
	for index := range scenario.Phases {
		phase := &scenario.Phases[index]
		// The busiest sender's share of a phase is 1 / (the sum of the Zipf weights).
		factor := min(1, newZipf(peerCount, phase.SenderZipf).getTotalWeight()/
			newZipf(scenario.PeerCount, phase.SenderZipf).getTotalWeight())
		switch scenario.Scale {
		case ScaleRate:
			phase.Rate *= factor
		case ScaleTreesPerRound:
			raised := math.Ceil(treesPerRound / factor)
			scenario.Parameters.TreesPerRound = max(scenario.Parameters.TreesPerRound, uint32(raised))
		case ScaleNone:
		}
	}
	scenario.PeersPerHost = max(1, int(int64(scenario.PeersPerHost)*int64(peerCount)/int64(scenario.PeerCount)))
	scenario.PeerCount = peerCount
}

// UnmarshalTOML reads one number or a pair. Any other value becomes NaN, which
// validation reports with its key and line.
func (interval *Range) UnmarshalTOML(value []byte) error {
	document := append([]byte("value = "), value...)
	var single struct{ Value float64 }
	var pair struct{ Value []float64 }
	switch {
	case toml.Unmarshal(document, &single) == nil:
		*interval = Range{single.Value, single.Value}
	case toml.Unmarshal(document, &pair) == nil && len(pair.Value) == 2:
		*interval = Range{pair.Value[0], pair.Value[1]}
	default:
		*interval = Range{math.NaN(), math.NaN()}
	}
	return nil
}
