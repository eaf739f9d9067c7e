package roster

import (
	"encoding/binary"
	"fmt"

	"treecast/internal/format/extension"
)

// A member's tree rate multiplies its trees_per_round. It is public and constant, because a rate that followed
// the member's load would show when it sends.
const (
	// MaxTreeRate keeps one member's cells well below the 12 first hops among which it chooses.
	MaxTreeRate = 8
	// MaxRaisedMemberCount bounds the members with a rate above 1, so that their list fits the extension fields without TokenGrants.
	MaxRaisedMemberCount = 160
	// MinFittingTreeRateCount rates fit beside all other fields.
	MinFittingTreeRateCount = 32

	// The field is { member index(3) ExtraTreeRate(1) }, in ascending order.
	treeRatesTag      = extension.Critical | 0x20
	treeRateEntrySize = 4
)

// treeRates is the value of the extension field.
type treeRates string

func (rates *treeRates) bindField() parameterField {
	return parameterField{
		tag:    treeRatesTag,
		encode: func() []byte { return append([]byte(nil), *rates...) },
		decode: func(encoded []byte) { *rates = treeRates(encoded) },
	}
}

// CountFittingTreeRates returns the number of raised rates for which the header's other extension fields leave room.
func (header Header) CountFittingTreeRates() int {
	header.treeRates = treeRates(make([]byte, treeRateEntrySize))
	freeSize := extension.MaxSize - len(encodeFields(header.listFields(), header.UnknownFields))
	return min(1+freeSize/treeRateEntrySize, MaxRaisedMemberCount)
}

func encodeTreeRates(members []Member) (treeRates, error) {
	var encoded []byte
	for index, member := range members {
		if member.ExtraTreeRate > 0 && !member.IsRevoked {
			encoded = binary.BigEndian.AppendUint32(encoded, uint32(index)<<8|uint32(member.ExtraTreeRate))
		}
	}
	if count := len(encoded) / treeRateEntrySize; count > MaxRaisedMemberCount {
		return "", fmt.Errorf("%d members have a tree rate above 1; the limit is %d", count, MaxRaisedMemberCount)
	}
	return treeRates(encoded), nil
}

func (roster *Roster) decodeTreeRates() error {
	encoded := []byte(roster.treeRates)
	if len(encoded)%treeRateEntrySize != 0 || len(encoded) > MaxRaisedMemberCount*treeRateEntrySize {
		return fmt.Errorf("the roster's tree rates have %d bytes; expected up to %d entries of %d", len(encoded), MaxRaisedMemberCount, treeRateEntrySize)
	}
	roster.extraTreeRates, roster.totalTreeRate = map[Index]uint8{}, roster.activeCount
	for minIndex := Index(0); len(encoded) > 0; encoded = encoded[treeRateEntrySize:] {
		index, extraRate := Index(binary.BigEndian.Uint32(encoded)>>8), encoded[treeRateEntrySize-1]
		if index < minIndex || !roster.IsActive(index) || extraRate == 0 || extraRate >= MaxTreeRate {
			return fmt.Errorf("roster member %d has tree rate %d; expected 2 to %d, for active members in ascending order", index, int(extraRate)+1, MaxTreeRate)
		}
		roster.extraTreeRates[index], minIndex = extraRate, index+1
		roster.totalTreeRate += int(extraRate)
	}
	return nil
}

// GetTreeRate returns the multiple of trees_per_round that member emits.
func (roster *Roster) GetTreeRate(member Index) int { return 1 + int(roster.extraTreeRates[member]) }

// MayOmitTreeRate reports whether the signer may have a rate for member that the roster lacks, because member is revoked or follows the last rate that fits.
func (roster *Roster) MayOmitTreeRate(member Index) bool {
	for raised := range roster.extraTreeRates {
		if raised >= member {
			return !roster.IsActive(member)
		}
	}
	return !roster.IsActive(member) || len(roster.extraTreeRates) >= roster.CountFittingTreeRates()
}

// CountTreesPerRound returns the trees that all active members emit in a round.
func (roster *Roster) CountTreesPerRound() int {
	return roster.totalTreeRate * int(roster.Parameters.TreesPerRound)
}
