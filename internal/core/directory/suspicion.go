package directory

import (
	"time"

	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/codec"
)

// A directory accuses another under whose leadership the chain stalls or a message is omitted. The evidence belongs to
// the accused and not to a term, so a new term erases none. Two accusations include an honest one, and make every
// directory ignore the suspect as a leader. An election needs all honest ones of four, so it must suffice that two notice.

const (
	// omissionTimeout is how long one directory may lead while the chain lacks the present time or a follower's input.
	omissionTimeout = 5 * time.Second
	// signatureTimeout is added for the head, which also awaits the disks of a quorum.
	signatureTimeout = 10 * time.Second
	// termChangeDuration is what a directory is charged for a term that it has started.
	termChangeDuration = time.Second
	// maxCheckInterval keeps a pause of this process from counting against the leader.
	maxCheckInterval = 2 * idleTickInterval
	// An accusation is sent every accusationInterval until accusationLifetime after its cause, and is valid for as long.
	accusationInterval = 250 * time.Millisecond
	accusationLifetime = time.Second
	// A suspicion ends after suspicionDuration without another leader, because the suspect may be the only
	// electable directory, and otherwise after maxSuspicionDuration.
	suspicionDuration    = 3 * time.Second
	maxSuspicionDuration = time.Minute
)

// suspicion is a directory's judgment of the leaders.
type suspicion struct {
	checkedAt clock.Local
	// stallDurations has the time for which each signer has led since the chain's last progress.
	stallDurations [chain.MaxDirectoryCount]time.Duration
	// accusedUntil is indexed by the accused, and then by the accuser.
	accusedUntil [chain.MaxDirectoryCount][chain.MaxDirectoryCount]clock.Local
	nextSendAt   clock.Local
	// count is the number of suspicions since the chain's last progress.
	count                             int
	suspect                           int
	suspectedUntil, maxSuspectedUntil clock.Local
}

func (g *group) isSuspected(signer int) bool {
	return signer == g.suspicion.suspect && g.now.Local < g.suspicion.suspectedUntil
}

// getStallAge returns the age of the oldest of this directory's latest report in the log, the log's time and the head.
func (g *group) getStallAge() time.Duration {
	current := g.sequencer.state
	return g.now.Network.Sub(min(current.reporters[g.signer].Report.Clock, current.steady.Reported, g.Inbox.Chain.Head().Time.Add(signatureTimeout)))
}

// isStallExcused reports whether this directory lags or cannot report, or the operator or the relays hold up the chain.
func (g *group) isStallExcused() bool {
	header, headHeight := &g.sequencer.state.header, g.Inbox.Chain.Head().Height
	return !g.canReport() || g.now.Local < g.sealsPausedUntil || header.Height+1 < headHeight ||
		isHalted(header) && headHeight >= header.Height && g.poll.provenHeight <= header.ReplicatedHeight
}

func (g *group) chargeStall(signer int, duration time.Duration) {
	if signer != noSigner && signer != g.signer && (!g.isStallExcused() || g.getChangeAge() > 0) {
		g.suspicion.stallDurations[signer] += duration
	}
}

// tickSuspicion accuses the directories that have stalled the chain for too long, and suspects one that two accuse.
func (g *group) tickSuspicion() {
	s, now, age := &g.suspicion, g.now.Local, max(g.getStallAge(), g.getChangeAge(), 0)
	g.chargeStall(g.election.leader, min(now.Sub(s.checkedAt), maxCheckInterval))
	if s.checkedAt = now; age < omissionTimeout {
		s.count = 0
	}
	for signer := range g.directories {
		if s.stallDurations[signer] = min(s.stallDurations[signer], age); s.stallDurations[signer] >= omissionTimeout<<min(s.count, maxBackoffCount) {
			g.accuseSigner(signer)
		}
	}
	g.sendAccusations()
	for signer := range g.directories {
		if !g.isSuspected(signer) && g.hasTwoAccusers(signer) && (!g.isSuspected(s.suspect) || !g.hasTwoAccusers(s.suspect)) {
			g.suspectSigner(signer)
		}
	}
	if leader := g.election.leader; g.isSuspected(s.suspect) && (leader != noSigner && leader != s.suspect || g.hasTwoAccusers(s.suspect)) {
		s.suspectedUntil = min(now.Add(suspicionDuration), s.maxSuspectedUntil)
	}
}

func (g *group) accuseSigner(accused int) {
	s := &g.suspicion
	if g.now.Local >= s.accusedUntil[accused][g.signer] {
		s.nextSendAt = g.now.Local
	}
	s.accusedUntil[accused][g.signer] = g.now.Local.Add(accusationLifetime)
}

func (g *group) sendAccusations() {
	s := &g.suspicion
	if g.now.Local < s.nextSendAt {
		return
	}
	s.nextSendAt = g.now.Local.Add(accusationInterval)
	for accused := range g.directories {
		for receiver := range g.directories {
			if receiver != g.signer && g.now.Local < s.accusedUntil[accused][g.signer] {
				g.sendTo(receiver, g.encodeMessage(kindAccusation, uint8(accused)))
			}
		}
	}
}

func (g *group) handleAccusation(sender int, encoded []byte) {
	var accused uint8
	if codec.Decode(encoded, &accused) && int(accused) < len(g.directories) && int(accused) != sender {
		g.suspicion.accusedUntil[accused][sender] = g.now.Local.Add(accusationLifetime)
	}
}

func (g *group) hasTwoAccusers(accused int) bool {
	count := 0
	for _, until := range g.suspicion.accusedUntil[accused] {
		if g.now.Local < until {
			count++
		}
	}
	return count >= 2
}

// suspectSigner ends any other suspicion, because at most one directory is corrupt.
func (g *group) suspectSigner(signer int) {
	s := &g.suspicion
	s.suspect, s.suspectedUntil, s.maxSuspectedUntil = signer, g.now.Local.Add(suspicionDuration), g.now.Local.Add(maxSuspicionDuration)
	s.count, s.stallDurations[signer] = s.count+1, 0
	for _, tracked := range g.proposer.tracked {
		tracked.omissions[signer] = omission{}
	}
	g.appends[signer], g.download = appendQueue{}, nil
	g.election.failedCount = 0 // The suspect may have started those terms.
	g.resetElectionTimer()
}
