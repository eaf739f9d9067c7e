package roster

import "treecast/internal/format/extension"

// maxLegacyChannelLength bounds max_channel_length in a roster without longChannelTag. The first
// release signed 16 or 32 by default, and colluders name most senders of such channels. Capping it
// here protects every channel of an upgraded node, open ones included, whatever the operator runs.
const maxLegacyChannelLength = 3

// longChannelTag is not critical, because a node that ignores it only ends its channels early.
const longChannelTag extension.Tag = 1

// bindChannelLength puts a max_channel_length above maxLegacyChannelLength into a field.
func (parameters *Parameters) bindChannelLength() parameterField {
	return bindParameter(longChannelTag, &parameters.MaxChannelLength, parameters.getLegacyScalars().MaxChannelLength)
}

// getLegacyScalars returns the Scalars as the preamble holds them, and as they apply without fields.
func (parameters Parameters) getLegacyScalars() Scalars {
	scalars := parameters.Scalars
	scalars.MaxChannelLength = min(scalars.MaxChannelLength, maxLegacyChannelLength)
	return scalars
}
