package daemon

import (
	"fmt"
	"math"
	"time"

	"treecast/client"
	"treecast/internal/core/node"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
)

// Colluders see when each desk is online. One that is online for a share u of the time sends all its tips within that share, so
// it is 1/u times as likely a sender as one that is always on. A new desk has no share yet, and stands out until enough others
// have come online after it (journal/safe-defaults.md).

const (
	// minOnlineShare lets uptime reveal one bit per tip, which at most doubles how often a sender is named.
	minOnlineShare = 0.5
	// uptimeMemory is the age at which a moment has 1/e of the present's weight. It spans the weekly cycle of a newsroom.
	uptimeMemory = 7 * 24 * time.Hour
	// maxSampleGap is the longest time between two samples that counts as online. It exceeds uptimeWriteInterval.
	maxSampleGap = 2 * time.Minute
)

// uptimeHistory has the exponentially weighted times for which the desk was online and offline before Until. It is zero at a new desk.
type uptimeHistory struct {
	Online, Offline time.Duration
	// Until is the latest time at which the desk was online, or 0.
	Until clock.Network
}

// extend returns the history of a desk that is online at now. A step of the time backwards counts as nothing.
func (history uptimeHistory) extend(now clock.Network) uptimeHistory {
	gap := now.Sub(history.Until)
	if history.Until != 0 && gap > 0 {
		history = history.addInterval(gap, gap <= maxSampleGap)
	}
	history.Until = now
	return history
}

// addInterval appends duration to the history without changing Until.
func (history uptimeHistory) addInterval(duration time.Duration, isOnline bool) uptimeHistory {
	decay := math.Exp(-float64(duration) / float64(uptimeMemory))
	history.Online, history.Offline = time.Duration(decay*float64(history.Online)), time.Duration(decay*float64(history.Offline))
	if weighted := time.Duration((1 - decay) * float64(uptimeMemory)); isOnline {
		history.Online += weighted
	} else {
		history.Offline += weighted
	}
	return history
}

// findWarning returns the warning of a desk that is usually off or new. A small network has a warning of its own.
func (history uptimeHistory) findWarning(now clock.Network, members *roster.Roster) (warning node.Warning, exists bool) {
	if !members.IsLarge() {
		return warning, false
	}
	history, warning.Code = history.extend(now), client.WarningUptimeTooLow
	switch total, minOnline := float64(history.Online+history.Offline), members.ComputeReturnSpread(); {
	case float64(history.Online) < minOnlineShare*total:
		warning.Message = fmt.Sprintf("this desk was online for only %d%% of the last days, so the times at which it runs can reveal it as a sender; "+
			"keep it running day and night", int(100*float64(history.Online)/total))
	case history.Online < minOnline:
		warning.Message = fmt.Sprintf("this desk is new, so its first hours online can reveal it as a sender; keep it running for about %d more minutes",
			int((minOnline-history.Online)/time.Minute)+1)
	}
	return warning, warning.Message != ""
}
