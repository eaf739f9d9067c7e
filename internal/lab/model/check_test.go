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
	type parameters = roster.Parameters
	for _, test := range []struct {
		expected string
		edit     func(*parameters)
	}{
		{"leak budget permits", func(p *parameters) { p.Fanout = shape.Fanout{2, 1, 1, 1, 2} }},
		{"leak budget permits", func(p *parameters) { p.MaxChannelLength = 250 }},
		{"leak budget permits", func(p *parameters) { p.MergeLayer = 0 }},
		{"leak budget permits", func(p *parameters) { p.MergeLayer = 4 }},
		{"leak budget permits", func(p *parameters) { p.MergeLayer-- }},
		{"leak budget permits", func(p *parameters) { p.MaxCopyCount = 2 }},
		{"leak budget permits", func(p *parameters) { p.ThinningLayer = 3 }},
		{"leak budget permits", func(p *parameters) { p.BatchSize = 4 }},
		{"merge_layer is 16", func(p *parameters) { p.MergeLayer = 16 }},
		{"first 3 bursts fail", func(p *parameters) {
			p.Fanout, p.MaxChannelLength, p.MaxBurstSize = shape.Fanout{1, 1, 1, 1, 1, 2}, 1, 6
		}},
		{"first 3 bursts fail", func(p *parameters) { p.Fanout, p.MaxChannelLength, p.MaxBurstSize = newPaths(1, 12), 1, 16 }},
		{"cover traffic", func(p *parameters) { p.TreesPerRound = 64 }},
		{"cover traffic", func(p *parameters) { p.RoundMs, p.ThinningLayer = 50, 0 }},
		{"slot_ms is", func(p *parameters) { p.BatchSize *= 4 }},
		{"min_pool_size is 2", func(p *parameters) { p.MinPoolSize = 2 }},
		{"", func(p *parameters) { p.ThinningLayer, p.QuietSkipCount, p.RoundMs = 6, 7, 1400 }},
	} {
		edited := roster.NewDefaultParameters(50_000)
		_ = edited.Override(func() error {
			test.edit(&edited)
			return nil
		})
		err := CheckAnonymity(edited, 50_000)
		if (err == nil) != (test.expected == "") || err != nil && !strings.Contains(err.Error(), test.expected) {
			t.Errorf("the error for %+v is %v; expected %q", edited, err, test.expected)
		}
	}
}
