package outbox

import (
	"crypto/sha256"
	"encoding/binary"
	"time"

	"treecast/internal/format/message"
)

// Broadcasts with one draw leave together after a hold or a deferral. Tips share one, because the first of several would come
// sooner after the return. But readers may know whose an amendment or a reply is: its tip may be public, or it may be signed.
// They would then know whose tips leave with it, so it has a draw of its own (journal/bugs/amendment-shows-end-of-hold.md).

type drawID uint64

const commonDraw drawID = 0

// shares is the result of all draws for one outage.
type shares struct {
	common float64
	seed   uint64
}

func (outbox *Outbox) drawShares() shares {
	return shares{outbox.random.Float64(), outbox.random.Uint64()}
}

// getDelay returns a uniform part of spread.
func (drawn shares) getDelay(draw drawID, spread time.Duration) time.Duration {
	share := drawn.common
	if draw != commonDraw {
		digest := sha256.Sum256(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, drawn.seed), uint64(draw)))
		share = float64(binary.BigEndian.Uint32(digest[:])) / (1 << 32)
	}
	return time.Duration(share * float64(spread))
}

// assignDraw sets the draw and the hold of a new entry. An amendment takes those of what it amends, which readers link to it anyway.
func (outbox *Outbox) assignDraw(added *entry) {
	added.draw, added.heldUntil = commonDraw, outbox.heldUntil
	if !added.IsSigned && (!added.IsLinked || added.Message == nil || added.Message.GetClaimedFrameKind() <= message.FrameKindTip) {
		return
	}
	for _, id := range added.amendedIDs {
		if amended := outbox.entriesByID[id]; amended != nil && !amended.isFinal() && !amended.IsUnlimited {
			added.draw, added.heldUntil = amended.draw, amended.heldUntil
			return
		}
	}
	added.draw = drawID(outbox.random.Uint64() | 1)
	added.heldUntil = outbox.holdsStartAt.Add(outbox.drawShares().getDelay(added.draw, outbox.holdsEndAt.Sub(outbox.holdsStartAt)))
}
