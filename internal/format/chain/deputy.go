package chain

import (
	"crypto/sha256"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"treecast/internal/format/codec"
	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
)

// MaxDeputyEpochID is below the ID of each appointment by the operator key, which is its time in microseconds.
const MaxDeputyEpochID EpochID = 1<<32 - 1

// EpochSigner is a keys.OperatorPrivate or a Deputy.
type EpochSigner interface {
	Public() keys.OperatorPublic
	// Sign returns the bytes that end an epoch with digest.
	Sign(digest [sha256.Size]byte) []byte
}

// Deputy appoints a new network's directories while the operator key is offline. Its delegation has a MaxSerial of 0, so
// it can sign no roster, and no signing key is a Deputy. The first appointment by the operator key ends its power.
type Deputy struct{ roster.Signer }

// Public implements EpochSigner.
func (deputy Deputy) Public() keys.OperatorPublic { return deputy.Operator }

// Sign implements EpochSigner.
func (deputy Deputy) Sign(digest [sha256.Size]byte) []byte {
	return append(codec.Append(nil, deputy.Delegation), deputy.Key.Sign(digest)...)
}

func (epoch *Epoch) isSignedFor(operator keys.OperatorPublic) bool {
	signature := epoch.encoded[len(epoch.encoded)-ed25519.SignatureSize:]
	if epoch.deputy == nil {
		return operator.Verify(epoch.hash, signature)
	}
	return epoch.ID() <= MaxDeputyEpochID && epoch.deputy.MaxSerial == 0 && epoch.deputy.Verify(operator) == nil && epoch.deputy.Key.Verify(epoch.hash, signature)
}
