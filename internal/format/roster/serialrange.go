package roster

import "treecast/internal/format/extension"

const (
	unknownSerialsTag     extension.Tag = 0x0100
	previousSerialTag     extension.Tag = 0x0101
	tokenGrantsTag        extension.Tag = 0x0102
	revocationLogTag      extension.Tag = 0x0103
	revocationBranchesTag extension.Tag = 0x0104
)

// RestorationSerialGap is the number of serials that the operator skips after a restoration of its state.
const RestorationSerialGap = 200

// SerialRange has the serials from Start to End, without End.
type SerialRange struct{ Start, End uint64 }

// Contains reports whether serial is in the range.
func (serials SerialRange) Contains(serial uint64) bool {
	return serials.Start <= serial && serial < serials.End
}

// listFields binds all known extension fields.
func (header *Header) listFields() []parameterField {
	return append(header.Parameters.listParameterFields(), bindParameter(unknownSerialsTag, &header.UnknownSerials, SerialRange{}),
		bindParameter(previousSerialTag, &header.PreviousSerial, 0), bindParameter(tokenGrantsTag, &header.TokenKey.Grants, TokenGrants{}),
		header.Revocations.bindField(), header.Revocations.bindBranchField(), header.treeRates.bindField(),
		bindParameter(firstOutboundRankTag, &header.firstOutboundRank, 0))
}
