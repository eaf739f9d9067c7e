package gossip

import "testing"

func TestChannelContinuesWithAQuorumOrAnUndisputedHalf(t *testing.T) {
	for name, test := range map[string]struct {
		successor, descendant tally
		isMinority, expected  bool
	}{
		"quorum":                      {successor: tally{deliveredCount: 5, undeliveredCount: 3}, expected: true},
		"half, and no other is ready": {successor: tally{deliveredCount: 4}, expected: true},
		"half, and a ready one lacks": {successor: tally{deliveredCount: 4, undeliveredCount: 1}},
		"half, and one is unanswered": {successor: tally{deliveredCount: 4, unansweredCount: 1}},
		"half, in a minority":         {successor: tally{deliveredCount: 4}, isMinority: true},
		"less than half":              {successor: tally{deliveredCount: 3}},
		"quorum for the descendant":   {successor: tally{undeliveredCount: 5}, descendant: tally{deliveredCount: 5}, expected: true},
		"half for the descendant":     {descendant: tally{deliveredCount: 4}},
	} {
		gossip := &Gossip{dialer: dialer{target: outboundLinkTarget}, environment: Environment{HasMajority: !test.isMinority}}
		if actual := gossip.hasChannelContinued(&repair{tally: test.successor, descendant: test.descendant}); actual != test.expected {
			t.Errorf("%s: hasChannelContinued is %t; expected %t", name, actual, test.expected)
		}
	}
}
