package conversation

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/hpke"
	"encoding/binary"
	"slices"

	"treecast/client"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
)

// plaintext is the content of a frameSealed. Its size is fixed, so all questions and answers look alike.
type plaintext struct {
	TipID message.ID
	// TipMAC is under the asker's secret. An answer repeats it, which proves that its author could decrypt a question about TipID.
	TipMAC [keySize]byte
	// AnswerKey is zero unless this is a question that accepts answers.
	AnswerKey [keySize]byte
	// QuestionID is zero unless this is an answer.
	QuestionID message.ID
	TextSize   uint16
	Text       [client.MaxReplySize]byte
	// Certificate and DeskSignature are zero unless this is a signed question.
	Certificate   roster.NameCertificate
	DeskSignature [ed25519.SignatureSize]byte
}

func (secret Secret) computeTipMAC(id message.ID) [keySize]byte {
	return [keySize]byte(deriveBytes(secret, "tip "+id.String(), keySize))
}

func (p *plaintext) encodeBytes() []byte {
	encoded, _ := binary.Append(nil, binary.BigEndian, p) // The fields have fixed sizes.
	return encoded
}

// buildDeskInput includes messageKey, so that a recipient cannot pass a signed question on to another sender.
func (p *plaintext) buildDeskInput(messageKey []byte) []byte {
	encoded := p.encodeBytes()
	return slices.Concat([]byte("treecast signed question"), messageKey, encoded[:len(encoded)-len(p.DeskSignature)])
}

// getDeskName returns "" unless an active member of members has signed p under its certified name.
func (p *plaintext) getDeskName(members *roster.Roster, messageKey []byte) string {
	name, identity, isValid := p.Certificate.Verify(members)
	if !isValid || !ed25519.Verify(identity[:], p.buildDeskInput(messageKey), p.DeskSignature[:]) {
		return ""
	}
	return name
}

// buildInfo binds a ciphertext to its message, so that a copy in another message does not decrypt.
// tipAuthor, which is zero in an answer, binds a question to its tip, because any tip can copy a reply key.
func buildInfo(messageKey []byte, tipAuthor authorKey) []byte {
	return slices.Concat([]byte("treecast reply"), messageKey, tipAuthor[:])
}

// sealPlaintext is the base mode of HPKE (RFC 9180), whose ciphertext does not identify recipientKey.
func sealPlaintext(p *plaintext, recipientKey [keySize]byte, messageKey []byte, tipAuthor authorKey) ([]byte, error) {
	recipient, err := hpke.DHKEM(ecdh.X25519()).NewPublicKey(recipientKey[:])
	if err != nil {
		return nil, err
	}
	return hpke.Seal(recipient, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), buildInfo(messageKey, tipAuthor), p.encodeBytes())
}

// openPlaintext returns nil unless carrier has a well-formed plaintext for key.
func openPlaintext(carrier *message.Message, key hpke.PrivateKey, tipAuthor authorKey) *plaintext {
	f := splitFrame(carrier.Payload())
	if f == nil || f.kind != frameSealed {
		return nil
	}
	encoded, err := hpke.Open(key, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), buildInfo(carrier.PublicKey(), tipAuthor), f.content)
	if err != nil {
		return nil
	}
	p := new(plaintext)
	if size, err := binary.Decode(encoded, binary.BigEndian, p); err != nil || size != len(encoded) || p.TextSize == 0 || int(p.TextSize) > len(p.Text) {
		return nil
	}
	return p
}

// recipient decrypts what is addressed to one secret.
type recipient struct {
	secret                 Secret
	author                 authorKey
	questionKey, answerKey hpke.PrivateKey
}

func newRecipient(secret Secret) recipient {
	return recipient{secret, secret.deriveAuthor(), secret.deriveDecryptionKey(client.KindQuestion), secret.deriveDecryptionKey(client.KindAnswer)}
}

// openReply sets all fields but Cursor and ReceivedAt.
func (r recipient) openReply(carrier *message.Message, members *roster.Roster) (reply client.Reply, isOpened bool) {
	if p := openPlaintext(carrier, r.questionKey, r.author); p != nil {
		return client.Reply{
			ID: carrier.ID().String(), Kind: client.KindQuestion, Payload: p.Text[:p.TextSize],
			AcceptsAnswers: p.AnswerKey != [keySize]byte{}, DeskName: p.getDeskName(members, carrier.PublicKey()),
		}, true
	}
	if p := openPlaintext(carrier, r.answerKey, authorKey{}); p != nil {
		expectedMAC := r.secret.computeTipMAC(p.TipID)
		return client.Reply{
			ID: carrier.ID().String(), Kind: client.KindAnswer, Payload: p.Text[:p.TextSize], TipID: p.TipID.String(), QuestionID: p.QuestionID.String(),
		}, hmac.Equal(expectedMAC[:], p.TipMAC[:])
	}
	return reply, false
}
