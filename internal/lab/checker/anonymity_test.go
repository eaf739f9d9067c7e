package checker

import (
	"strings"
	"testing"
)

func TestWilsonInterval(t *testing.T) {
	if actual, expected := NewNamedShare("combined", 10, 100, 100).String(), "10.0% (5.5 to 17.4, n=100)"; actual != expected {
		t.Errorf("10 of 100 is %s; expected %s", actual, expected)
	}
}

func TestAddAnonymity(t *testing.T) {
	low, level, high := NewNamedShare("a", 10, 1000, 1000), NewNamedShare("a", 60, 1000, 1000), NewNamedShare("a", 70, 1000, 1000)
	for _, test := range []struct {
		shares   NamedShares
		expected string
	}{
		{NamedShares{All: level, Retried: &level, ByChannelLength: map[int]NamedShare{1: level, 1 << 21: high}}, ""},
		{NamedShares{All: NewNamedShare("a", 70, 1000, 100)}, ""},
		{NamedShares{All: high}, "of the accepted broadcasts, a named 7.0%"},
		{NamedShares{All: low, Retried: &high}, "of the retried broadcasts, a named 7.0%"},
		{NamedShares{All: low, ByChannelLength: map[int]NamedShare{1: low, 2: high}}, "of the channels of length 2, a named 7.0%"},
	} {
		var report Report
		report.AddAnonymity(newFixture(t).plan, test.shares)
		if violations := report.Violations; len(violations) != min(len(test.expected), 1) ||
			len(violations) == 1 && (violations[0].Promise != "P4" || !strings.HasPrefix(violations[0].Message, test.expected)) {
			t.Errorf("violations are %q; expected %q", violations, test.expected)
		}
	}
}
