package main

import (
	"flag"
	"fmt"
	"math"
	"strings"
	"time"

	pubsub "github.com/libp2p/go-libp2p-pubsub"
)

// defaultMeshSettings spends memory to save CPU time.
const defaultMeshSettings = "gogc=400"

// tunedSettings is the result of the search command. See journal/gossipsub-settings.md.
const tunedSettings = "d=0 dlo=0 dhi=0 dlazy=3 factor=0 dials=4 heartbeat=3s batch=2 nagle=true id=8 gogc=400"

// Settings are the choices of a GossipSub network. Their text form lists those that differ
// from the defaults, such as "d=2 dlo=1 dhi=3".
type Settings struct {
	D, Dlo, Dhi, Dlazy int
	GossipFactor       float64
	Heartbeat          time.Duration
	// A message is announced for HistoryGossip heartbeats, and cached for two more.
	HistoryGossip  int
	SendsIDontWant bool
	// ContentIDSize is the length of the truncated SHA-256 that identifies an unsigned message.
	ContentIDSize int
	// IsSigned selects the library's default: signatures, and IDs of author and sequence number.
	IsSigned  bool
	Transport string
	// UsesNagle lets the kernel merge small TCP writes.
	UsesNagle bool
	// BatchRounds is the number of rounds whose messages all nodes publish at the same instant.
	BatchRounds int
	DialCount   int
	GCPercent   int
}

// bindFlags resets settings to the defaults, and returns the names of its fields.
func (settings *Settings) bindFlags() *flag.FlagSet {
	var flags flag.FlagSet
	defaults := pubsub.DefaultGossipSubParams()
	flags.IntVar(&settings.D, "d", defaults.D, "")
	flags.IntVar(&settings.Dlo, "dlo", defaults.Dlo, "")
	flags.IntVar(&settings.Dhi, "dhi", defaults.Dhi, "")
	flags.IntVar(&settings.Dlazy, "dlazy", defaults.Dlazy, "")
	flags.Float64Var(&settings.GossipFactor, "factor", defaults.GossipFactor, "")
	flags.DurationVar(&settings.Heartbeat, "heartbeat", defaults.HeartbeatInterval, "")
	flags.IntVar(&settings.HistoryGossip, "history", defaults.HistoryGossip, "")
	flags.BoolVar(&settings.SendsIDontWant, "idontwant", false, "")
	flags.IntVar(&settings.ContentIDSize, "id", 20, "")
	flags.BoolVar(&settings.IsSigned, "signed", false, "")
	flags.StringVar(&settings.Transport, "transport", "tls-yamux", "")
	flags.BoolVar(&settings.UsesNagle, "nagle", false, "")
	flags.IntVar(&settings.BatchRounds, "batch", 1, "")
	flags.IntVar(&settings.DialCount, "dials", 8, "")
	flags.IntVar(&settings.GCPercent, "gogc", 100, "")
	return &flags
}

// parseSettings applies NAME=VALUE pairs to the defaults. A later pair overrides an earlier one.
func parseSettings(text string) (settings Settings, err error) {
	flags := settings.bindFlags()
	for pair := range strings.FieldsSeq(text) {
		name, value, _ := strings.Cut(pair, "=")
		if err := flags.Set(name, value); err != nil {
			return settings, fmt.Errorf("setting %q: %w", pair, err)
		}
	}
	switch {
	case transports[settings.Transport] == nil:
		err = fmt.Errorf("transport is %q; expected tls-yamux, noise-yamux, tls-mplex or quic", settings.Transport)
	case settings.ContentIDSize < 8 || settings.ContentIDSize > 32:
		err = fmt.Errorf("id is %d; expected 8 to 32 bytes", settings.ContentIDSize)
	case min(settings.BatchRounds, settings.DialCount, settings.GCPercent, settings.HistoryGossip) < 1 || settings.Heartbeat <= 0:
		err = fmt.Errorf("settings %q: batch, dials, gogc, history and heartbeat must be positive", text)
	}
	return settings, err
}

func (settings Settings) String() string {
	var bound Settings
	flags := bound.bindFlags()
	bound = settings
	var pairs []string
	flags.VisitAll(func(field *flag.Flag) {
		if value := field.Value.String(); value != field.DefValue {
			pairs = append(pairs, field.Name+"="+value)
		}
	})
	return strings.Join(pairs, " ")
}

func (settings Settings) buildParameters() pubsub.GossipSubParams {
	parameters := pubsub.DefaultGossipSubParams()
	parameters.D, parameters.Dlo, parameters.Dhi, parameters.Dlazy = settings.D, settings.Dlo, settings.Dhi, settings.Dlazy
	// These are the largest values, up to the defaults, that the library accepts.
	parameters.Dscore = min(parameters.Dscore, settings.D)
	parameters.Dout = max(0, min(parameters.Dout, settings.Dlo-1, settings.D/2-1))
	parameters.GossipFactor, parameters.HeartbeatInterval = settings.GossipFactor, settings.Heartbeat
	parameters.HistoryGossip, parameters.HistoryLength = settings.HistoryGossip, settings.HistoryGossip+2
	parameters.IDontWantMessageThreshold = math.MaxInt
	if settings.SendsIDontWant {
		parameters.IDontWantMessageThreshold = 0
	}
	return parameters
}

// computeSettlingTime returns how long the mesh may take to form.
func (settings Settings) computeSettlingTime() time.Duration {
	return 2*time.Second + 2*settings.Heartbeat
}
