package operator

import (
	"slices"
	"testing"

	"treecast/client"
)

func TestDirectoryWarnings(t *testing.T) {
	for name, test := range map[string]struct {
		count, liveCount     int
		isFresh, hasConflict bool
		nodeCodes, expected  []string
	}{
		"four of four": {count: 4, liveCount: 4, isFresh: true},
		"five of six":  {count: 6, liveCount: 5, isFresh: true},
		"four of six":  {count: 6, liveCount: 4, isFresh: true, expected: []string{"directory_quorum_at_risk"}},
		"one of one":   {count: 1, liveCount: 1, isFresh: true, expected: []string{"too_few_directories"}},
		"no epoch":     {expected: []string{"too_few_directories"}},
		"two of four":  {count: 4, liveCount: 2, nodeCodes: []string{"no_checkpoints"}, expected: []string{"directory_quorum_at_risk", "no_checkpoints"}},
		"conflict":     {count: 4, liveCount: 4, hasConflict: true, expected: []string{"checkpoint_conflict"}},
		"old entry":    {count: 4, liveCount: 4, isFresh: true, nodeCodes: []string{"verdict_overdue"}, expected: []string{"verdict_overdue"}},
	} {
		set := DirectorySet{LiveCount: test.liveCount, Quorum: test.count/2 + 1, IsFresh: test.isFresh, HasConflict: test.hasConflict}
		for index := range test.count {
			set.Directories = append(set.Directories, DirectoryReport{IsLive: index < test.liveCount})
		}
		server := &server{operator: New(t.TempDir())}
		server.state.Store(&publication{})
		server.health.health.Directories = DirectoryHealth{DirectorySet: set, IsKnown: true}
		for _, code := range test.nodeCodes {
			server.health.health.Warnings = append(server.health.health.Warnings, client.Warning{Code: code})
		}
		var codes []string
		for _, warning := range server.describeHealth().Warnings {
			codes = append(codes, warning.Code)
		}
		if !slices.Equal(codes, test.expected) {
			t.Errorf("%s: the warnings are %q; expected %q", name, codes, test.expected)
		}
	}
}
