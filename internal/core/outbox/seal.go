package outbox

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"treecast/internal/format/message"
)

// maxRestoredSealedCount bounds the padding that a crash loop accumulates. The driver adds some in each process.
const maxRestoredSealedCount = 1 << 16

// SealedReceipt is a Receipt encrypted under its idempotency key, with the flags, channel
// name and payload as associated data. Without that key it looks like random bytes.
type SealedReceipt struct {
	// Label is derived from the idempotency key, and finds the receipt.
	Label      [16]byte
	Nonce      [12]byte
	Ciphertext [len(message.ID{}) + len(message.Tag{}) + 4 + 4 + 16]byte
}

type receiptPlaintext struct {
	ID        message.ID
	Tag       message.Tag
	Sequence  uint32
	Remaining int32
}

// receiptCipher seals and opens the receipt of one Submission, with AES-GCM.
type receiptCipher struct {
	label          [16]byte
	aead           cipher.AEAD
	associatedData []byte
	// flagsSize is the length of the prefix of associatedData that earlier releases omitted.
	flagsSize int
}

func newReceiptCipher(submission Submission) receiptCipher {
	// No call can fail, because all sizes are constants.
	derived, _ := hkdf.Key(sha256.New, []byte(submission.IdempotencyKey), nil, "treecast sealed receipt", 32)
	block, _ := aes.NewCipher(derived[16:])
	aead, _ := cipher.NewGCM(block)
	flags := fmt.Sprintf("last=%t public=%t ", submission.IsLast, submission.IsPublic)
	return receiptCipher{[16]byte(derived), aead, fmt.Appendf(nil, "%s%q%s", flags, submission.Channel, submission.Payload), len(flags)}
}

func (c receiptCipher) sealReceipt(random io.Reader, receipt Receipt) SealedReceipt {
	sealed := SealedReceipt{Label: c.label}
	_, _ = random.Read(sealed.Nonce[:]) // Source.Read never fails
	plaintext, _ := binary.Append(nil, binary.BigEndian, receiptPlaintext{receipt.ID, receipt.Tag, receipt.Sequence, int32(receipt.Remaining)})
	c.aead.Seal(sealed.Ciphertext[:0], sealed.Nonce[:], plaintext, c.associatedData)
	return sealed
}

func (c receiptCipher) openReceipt(sealed SealedReceipt, current Receipt) (Receipt, error) {
	plaintext, err := c.aead.Open(nil, sealed.Nonce[:], sealed.Ciphertext[:], c.associatedData)
	if err != nil {
		plaintext, err = c.aead.Open(nil, sealed.Nonce[:], sealed.Ciphertext[:], c.associatedData[c.flagsSize:])
	}
	if err != nil {
		return Receipt{}, fmt.Errorf("%w: the idempotency key was used for another payload or channel, or another value of last or public", ErrInvalidSubmission)
	}
	var opened receiptPlaintext
	_, err = binary.Decode(plaintext, binary.BigEndian, &opened)
	current.ID, current.Tag, current.Sequence, current.Remaining = opened.ID, opened.Tag, opened.Sequence, int(opened.Remaining)
	return current, err
}

// FindRepeat returns the receipt of the earlier submission with the idempotency key of submission. getReceipt reports an entry.
func (store *Store[E]) FindRepeat(submission Submission, getReceipt func(E) Receipt) (receipt Receipt, exists bool, err error) {
	if submission.IdempotencyKey == "" {
		return Receipt{}, false, nil
	}
	opener := newReceiptCipher(submission)
	if index := slices.IndexFunc(store.entries, func(e E) bool { return e.getEntry().Sealed.Label == opener.label }); index >= 0 {
		receipt, err = opener.openReceipt(store.entries[index].getEntry().Sealed, getReceipt(store.entries[index]))
		return receipt, true, err
	}
	if index := slices.IndexFunc(store.restoredSealed, func(s SealedReceipt) bool { return s.Label == opener.label }); index >= 0 {
		receipt, err = opener.openReceipt(store.restoredSealed[index], Receipt{State: StateAccepted})
		return receipt, true, err
	}
	return Receipt{}, false, nil
}

// SealReceipt returns Record.Sealed for the receipt of submission.
func (submission Submission) SealReceipt(random io.Reader, receipt Receipt) SealedReceipt {
	if submission.IdempotencyKey == "" {
		return SealedReceipt{}
	}
	return newReceiptCipher(submission).sealReceipt(random, receipt)
}
