package model

import (
	"strings"
	"testing"

	"treecast/internal/format/roster"
	"treecast/internal/format/shape"
)

func TestCheckAnonymityAcceptsDefaultsAndNamesEachFlaw(t *testing.T) {
	t.Parallel()
	for _, peerCount := range []int{roster.MinAnonymousMemberCount, 50_000} {
		if err := CheckAnonymity(roster.NewDefaultParameters(peerCount), peerCount); err != nil {
			t.Errorf("the defaults for %d peers are refused: %v", peerCount, err)
		}
	}
	for expected, edit := range map[string]func(*roster.Parameters){
		"of channels of length":     func(p *roster.Parameters) { p.Fanout = shape.Fanout{2, 1, 1, 1, 2} },
		"of channels of length 250": func(p *roster.Parameters) { p.MaxChannelLength = 250 },
		"first 3 bursts fail":       func(p *roster.Parameters) { p.Fanout, p.MaxChannelLength = shape.Fanout{1, 1, 1, 1, 1, 2}, 1 },
		"vouches for none":          func(p *roster.Parameters) { p.MaxChannelLength = 1 << 20 },
		"cover traffic":             func(p *roster.Parameters) { p.TreesPerRound = 64 },
		"slot_ms is":                func(p *roster.Parameters) { p.BatchSize *= 4 },
		"min_pool_size is 2":        func(p *roster.Parameters) { p.MinPoolSize = 2 },
	} {
		parameters := roster.NewDefaultParameters(50_000)
		edit(&parameters)
		if err := CheckAnonymity(parameters, 50_000); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v; expected %q", err, expected)
		}
	}
}
