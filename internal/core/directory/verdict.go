package directory

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"slices"

	"treecast/internal/format/chain"
	"treecast/internal/format/keys"
	"treecast/internal/format/message"
)

// maxOrphanCount bounds state.orphans. A further orphan gets its verdict, and is not kept.
const maxOrphanCount = chain.MaxVerdictCount / 2

// orphan is a message that was set aside at height, and is listed if its predecessor is.
type orphan struct {
	body     *message.Message
	bodyHash chain.Hash
	height   chain.Height
}

func newOrphan(body *message.Message, height chain.Height) orphan {
	return orphan{body, sha256.Sum256(body.Bytes()), height}
}

// verdictBuilder computes the verdicts of one checkpoint.
type verdictBuilder struct {
	network  keys.NetworkID
	index    *listingIndex
	imported *importState
	// header is that of the new checkpoint, with an empty Listed.
	header     *chain.Header
	listings   []chain.Listing
	rejections []chain.Rejection
	// bodies are those of listings.
	bodies  []*message.Message
	orphans []orphan
	// positions and continued extend the index by listings.
	positions map[message.ID]chain.Position
	continued map[chain.Position]bool
}

// judgeAll gives a verdict to each arrival that is not listed above the floor, and to each orphan whose predecessor it lists.
func (builder *verdictBuilder) judgeAll(orphans []orphan, arrivals []*message.Message) error {
	height, hasArrived := builder.header.Height, map[message.Fingerprint]bool{}
	var candidates []orphan
	for _, body := range arrivals {
		if !hasArrived[body.Fingerprint()] {
			hasArrived[body.Fingerprint()], candidates = true, append(candidates, orphan{body: body, height: height})
		}
	}
	candidates = slices.Concat(orphans, candidates)
	slices.SortStableFunc(candidates, func(a, b orphan) int { return cmp.Compare(a.body.Sequence(), b.body.Sequence()) })
	for _, candidate := range candidates {
		if candidate.height < height {
			if hasArrived[candidate.body.Fingerprint()] || height > candidate.height+chain.OrphanLifetime {
				continue
			}
			if _, isReleased := builder.positions[candidate.body.PredecessorID()]; !isReleased {
				builder.orphans = append(builder.orphans, candidate)
				continue
			}
		}
		if err := builder.judgeMessage(candidate.body); err != nil {
			return err
		}
	}
	slices.SortStableFunc(builder.orphans, func(a, b orphan) int { return cmp.Compare(a.height, b.height) })
	builder.orphans = builder.orphans[:min(len(builder.orphans), maxOrphanCount)]
	return nil
}

func (builder *verdictBuilder) findPosition(id message.ID) (chain.Position, bool, error) {
	if position, exists := builder.positions[id]; exists {
		return position, true, nil
	}
	return builder.index.findPosition(id, builder.header.GetIndexSpan())
}

func (builder *verdictBuilder) judgeMessage(body *message.Message) error {
	position, isListed, err := builder.findPosition(body.ID())
	if isListed && position >= builder.header.Floor || err != nil {
		return err
	}
	predecessor, reason, err := builder.findRejectionReason(body)
	if err != nil {
		return err
	}
	if isListed {
		reason = chain.ReasonListed
	}
	if reason != 0 {
		builder.rejections = append(builder.rejections, chain.Rejection{ID: body.ID(), Hour: body.Hour(), Reason: reason, Token: chain.GetTokenPrefix(body)})
		if reason == chain.ReasonOrphan {
			// The copy lets the rest of the log entry be freed.
			body, err = message.ParseTrusted(builder.network, bytes.Clone(body.Bytes()))
			builder.orphans = append(builder.orphans, newOrphan(body, builder.header.Height))
		}
		return err
	}
	builder.addListing(body, predecessor, body.HasPredecessor())
	return nil
}

func (builder *verdictBuilder) addListing(body *message.Message, predecessor chain.Position, hasPredecessor bool) {
	position := builder.header.Listed.First + chain.Position(len(builder.listings))
	listing := chain.NewListing(body)
	if hasPredecessor {
		listing.PredecessorDistance, builder.continued[predecessor] = position-predecessor, true
	}
	builder.positions[body.ID()], builder.listings, builder.bodies = position, append(builder.listings, listing), append(builder.bodies, body)
}

// findRejectionReason returns why an unlisted message cannot be listed, or else 0 and its predecessor's position, if it has one.
func (builder *verdictBuilder) findRejectionReason(body *message.Message) (chain.Position, chain.Reason, error) {
	if body.Hour() < builder.header.FirstOpenHour || body.Hour() > message.GetHour(builder.header.Time)+1 {
		return 0, chain.ReasonHour, nil
	}
	if !body.HasPredecessor() {
		if builder.imported.isCut(body) {
			return 0, chain.ReasonSequenceTaken, nil
		}
		return 0, 0, nil
	}
	predecessor, isListed, err := builder.findPosition(body.PredecessorID())
	if !isListed {
		return 0, chain.ReasonOrphan, err
	}
	isTaken, err := builder.hasSuccessor(predecessor)
	if isTaken {
		return 0, chain.ReasonSequenceTaken, err
	}
	return predecessor, 0, err
}

func (builder *verdictBuilder) hasSuccessor(predecessor chain.Position) (bool, error) {
	if predecessor >= builder.header.Listed.First {
		return builder.continued[predecessor], nil
	}
	isTaken, err := builder.index.hasSuccessor(predecessor, builder.header.GetIndexSpan())
	return isTaken || builder.continued[predecessor], err
}
