package roster_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"testing"

	"treecast/internal/format/roster"
	"treecast/internal/testutil/rostertest"
)

// channelLengthOffset is that of max_channel_length in the encoding.
const channelLengthOffset = 266

func newNetworkWithChannelLength(t *testing.T, length uint32) rostertest.Network {
	return rostertest.NewNetwork(t, 4, func(parameters *roster.Parameters, _ []roster.Member) {
		parameters.MaxChannelLength = length
	})
}

func TestChannelLengthOfTheFirstReleaseIsCapped(t *testing.T) {
	network := newNetworkWithChannelLength(t, 1)
	for signedLength, expected := range map[uint32]uint32{2: 2, 16: 3, 32: 3} {
		unsigned := bytes.Clone(network.Roster.Bytes()[:len(network.Roster.Bytes())-ed25519.SignatureSize])
		binary.BigEndian.PutUint32(unsigned[channelLengthOffset:], signedLength)
		parsed, err := roster.Parse(newSigner(network.Operator).SignUnsigned(unsigned), network.Operator.Public())
		if err != nil {
			t.Fatal(err)
		}
		if length := parsed.Parameters.MaxChannelLength; length != expected {
			t.Errorf("a max_channel_length of %d without its field applies as %d; expected %d", signedLength, length, expected)
		}
	}
}

func TestChannelLengthOfThisReleaseApplies(t *testing.T) {
	for _, expected := range []uint32{1, 3, 4, 32} {
		if length := newNetworkWithChannelLength(t, expected).Roster.Parameters.MaxChannelLength; length != expected {
			t.Errorf("max_channel_length is %d; expected %d", length, expected)
		}
	}
}
