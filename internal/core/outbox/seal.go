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
	return Receipt{opened.ID, opened.Tag, opened.Sequence, int(opened.Remaining), current.State, current.HasSpread, current.WasSkipped, current.Owner}, err
}

// findSealedReceipt returns the receipt with this label and its broadcast's state.
func (outbox *Outbox) findSealedReceipt(label [16]byte) (sealed SealedReceipt, current Receipt, exists bool) {
	if index := slices.IndexFunc(outbox.entries, func(e *entry) bool { return e.Sealed.Label == label }); index >= 0 {
		return outbox.entries[index].Sealed, outbox.getReportedReceipt(outbox.entries[index]), true
	}
	if index := slices.IndexFunc(outbox.restoredSealed, func(s SealedReceipt) bool { return s.Label == label }); index >= 0 {
		return outbox.restoredSealed[index], Receipt{State: StateAccepted}, true
	}
	return SealedReceipt{}, Receipt{}, false
}

// Conceal returns the snapshot to store in place of this one. Of each accepted
// broadcast for which isReported or IsChannelClosed holds, it keeps only the SealedReceipt.
func (snapshot Snapshot) Conceal(isReported func(message.ID) bool) *Snapshot {
	var sealed []SealedReceipt
	snapshot.Records = slices.DeleteFunc(slices.Clone(snapshot.Records), func(record Record) bool {
		isConcealed := record.Receipt.State == StateAccepted && (record.IsChannelClosed || isReported(record.Receipt.ID))
		if isConcealed && record.Sealed != (SealedReceipt{}) {
			sealed = append(sealed, record.Sealed)
		}
		return isConcealed
	})
	snapshot.eraseUnrecordedTags()
	snapshot.Sealed = append(sealed, snapshot.Sealed...)
	return &snapshot
}

// eraseUnrecordedTags drops the tag of each exhausted channel that no Record has.
func (snapshot *Snapshot) eraseUnrecordedTags() {
	recordedTags := make(map[message.Tag]bool, len(snapshot.Records))
	for _, record := range snapshot.Records {
		recordedTags[record.Receipt.Tag] = true
	}
	snapshot.Channels = slices.Clone(snapshot.Channels)
	for index, channel := range snapshot.Channels {
		if !channel.hasKey() && !recordedTags[channel.Tag] {
			snapshot.Channels[index].Tag = message.Tag{}
		}
	}
}
