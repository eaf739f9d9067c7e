package directory_test

import (
	"strings"
	"testing"
	"time"

	"treecast/internal/format/chain"
	"treecast/internal/format/roster"
	"treecast/internal/testutil/rostertest"
)

// newTokenCluster returns four directories whose threshold rate is 45 messages a second.
func newTokenCluster(t *testing.T, config options) *cluster {
	return newTokenClusterWithRate(t, config, 50)
}

func newTokenClusterWithRate(t *testing.T, config options, maxRate uint32) *cluster {
	config.directoryCount, config.editParameters = 4, func(parameters *roster.Parameters) { parameters.MaxBroadcastRate = maxRate }
	c := newCluster(t, config)
	c.Roster = rostertest.SignUpdate(t, c.Operator, c.Roster, func(header *roster.Header, members []roster.Member) []roster.Member {
		header.TokenKey.Modulus[0], header.TokenKey.Modulus[255] = 0x80, 1
		return members
	})
	for _, h := range c.hosts {
		h.Inbox.Roster = c.Roster
	}
	return c
}

// runLargeTips pools rate tips of 4,000 bytes a second at every host, and returns the strictest token mode meanwhile.
func (c *cluster) runLargeTips(rate int, duration, syncDelay time.Duration) (mode chain.TokenMode) {
	for _, h := range c.hosts {
		h.syncDelay = syncDelay
	}
	for end := c.now.Add(duration); c.now < end; c.runFor(100 * time.Millisecond) {
		for range rate / 10 {
			c.poolAt(c.hosts, c.signChannel(1, strings.Repeat("x", 4000))...)
		}
		mode = max(mode, c.head.TokenMode)
	}
	return mode
}

// slowSyncDelay limits directories with a thinUplink to under 20 large tips a second.
const slowSyncDelay = 1200 * time.Millisecond

func TestBacklogOfSlowDirectoriesIsNoFlood(t *testing.T) {
	t.Parallel()
	c := newTokenCluster(t, options{uploadMbitPerSecond: thinUplink})
	if mode, count := c.runLargeTips(40, 30*time.Second, slowSyncDelay), c.hosts[0].Inbox.CountPooled(); mode != chain.TokensOff || count < 600 {
		t.Errorf("with slow syncs, the token mode is %d and %d tips are pooled; expected 0 and at least 600", mode, count)
	}
	if mode, count := c.runLargeTips(40, 10*time.Second, 0), c.hosts[0].Inbox.CountPooled(); mode != chain.TokensOff || count > 80 {
		t.Errorf("after the recovery, the token mode is %d and %d tips are pooled; expected 0 and at most 80", mode, count)
	}
}

func TestSlowDirectoriesHideNoFlood(t *testing.T) {
	t.Parallel()
	c := newTokenCluster(t, options{uploadMbitPerSecond: thinUplink})
	if mode := c.runLargeTips(100, 10*time.Second, slowSyncDelay); mode == chain.TokensOff || c.head.Listed.End > 200 {
		t.Errorf("the token mode is %d after %d listings; expected tokens after at most 200", mode, c.head.Listed.End)
	}
}

func TestSaturationOfMostRelaysStartsTokenMode(t *testing.T) {
	t.Parallel()
	for _, relayCount := range []int{20, 1000} {
		c := newTokenCluster(t, options{relayCount: relayCount})
		for _, c.saturatedShare = range []float64{0.45, 0.7} {
			if c.runLoad(5 * time.Second); (c.head.TokenMode != chain.TokensOff) != (c.saturatedShare > 0.5) {
				t.Errorf("a saturated share of %v among %d relays gives the token mode %d", c.saturatedShare, relayCount, c.head.TokenMode)
			}
		}
	}
}

func TestBacklogOfAMinorityPartitionIsNoFlood(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		duration        time.Duration
		rate            int
		isFloodExpected bool
	}{{10 * time.Second, 40, false}, {50 * time.Second, 40, false}, {80 * time.Second, 40, false}, {50 * time.Second, 60, true}} {
		c := newTokenCluster(t, options{})
		c.runLargeTips(40, 5*time.Second, 0)
		c.confirmingShare = 0.2
		c.runFor(test.duration)
		c.confirmingShare = 0.7
		c.broadcastTips(test.rate * int(test.duration.Seconds()))
		if mode := c.runLargeTips(40, 10*time.Second, 0); (mode != chain.TokensOff) != test.isFloodExpected {
			t.Errorf("after %v at %d tips a second, the token mode is %d", test.duration, test.rate, mode)
		}
	}
}

func TestSmallTipsCountLessTowardTheDefaultThreshold(t *testing.T) {
	t.Parallel()
	for payloadSize, expected := range map[int]chain.TokenMode{800: chain.TokensOff, 4000: chain.TokensAnnounced} {
		c, mode := newTokenClusterWithRate(t, options{}, 500), chain.TokensOff
		for range 50 {
			for range 100 {
				c.poolAt(c.hosts, c.signChannel(1, strings.Repeat("x", payloadSize))...)
			}
			c.runFor(100 * time.Millisecond)
			mode = max(mode, c.head.TokenMode)
		}
		if mode != expected {
			t.Errorf("1,000 tips of %d bytes a second give the token mode %d; expected %d", payloadSize, mode, expected)
		}
	}
}
