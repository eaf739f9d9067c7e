package roster

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"treecast/internal/format/clock"
	"treecast/internal/format/codec"
	"treecast/internal/format/keys"
)

// Limits on a NoticeList, which each new link carries.
const (
	MaxNoticeCount    = 4
	MaxNoticeTextSize = 1000
	MaxNoticeListSize = 256 + MaxNoticeCount*(32+MaxNoticeTextSize)
)

var noticeListMagic = [8]byte{'T', 'C', 'N', 'O', 'T', 'E', 'S', 1}

// Notice is an announcement of the operator.
type Notice struct {
	// Number identifies the notice. A later one has a higher number.
	Number    uint64        `json:"number"`
	PostedAt  clock.Network `json:"posted_at_ns"`
	ExpiresAt clock.Network `json:"expires_at_ns"`
	Text      string        `json:"text"`
}

// NoticeListVersion orders the notice lists of one network.
type NoticeListVersion struct {
	// MaxSerial is that of the signing key's Delegation, so a new key outranks all lists of a stolen one.
	MaxSerial uint64
	// Number ascends with each change of the notices.
	Number uint64
}

// NoticeList has all notices that the operator has not withdrawn. It replaces every list of a lower version, and is immutable.
type NoticeList struct {
	NoticeListVersion
	notices []Notice
	encoded []byte
}

// SignNoticeList applies all checks of ParseNoticeList to the result.
func (signer Signer) SignNoticeList(number uint64, notices []Notice) (*NoticeList, error) {
	encoded := codec.Append(nil, noticeListMagic, number, signer.Delegation)
	for _, notice := range notices {
		encoded = codec.AppendList(codec.Append(encoded, notice.Number, notice.PostedAt, notice.ExpiresAt), []byte(notice.Text))
	}
	return ParseNoticeList(append(encoded, signer.Key.Sign(sha256.Sum256(encoded))...), signer.Operator)
}

// PeekNoticeListVersion returns the unverified version of an encoded list.
func PeekNoticeListVersion(encoded []byte) NoticeListVersion {
	var number uint64
	var delegation Delegation
	codec.NewReader(encoded, new([len(noticeListMagic)]byte), &number, &delegation)
	return NoticeListVersion{delegation.MaxSerial, number}
}

// ParseNoticeList is the inverse of NoticeList.Bytes. It verifies that a signing key of operator has signed encoded, and copies it.
func ParseNoticeList(encoded []byte, operator keys.OperatorPublic) (*NoticeList, error) {
	signedSize := len(encoded) - ed25519.SignatureSize
	if signedSize < len(noticeListMagic) || len(encoded) > MaxNoticeListSize || !bytes.HasPrefix(encoded, noticeListMagic[:]) {
		return nil, fmt.Errorf("not a notice list of version 1 with at most %d bytes", MaxNoticeListSize)
	}
	var delegation Delegation
	list := &NoticeList{encoded: bytes.Clone(encoded)}
	reader := codec.NewReader(encoded[len(noticeListMagic):signedSize], &list.Number, &delegation)
	for list.MaxSerial = delegation.MaxSerial; reader.HasMore(); {
		var notice Notice
		reader.ReadValues(&notice.Number, &notice.PostedAt, &notice.ExpiresAt)
		notice.Text = string(reader.ReadBytes())
		if list.notices = append(list.notices, notice); len(list.notices) > MaxNoticeCount || len(notice.Text) > MaxNoticeTextSize {
			return nil, fmt.Errorf("the notice list exceeds %d notices of %d bytes", MaxNoticeCount, MaxNoticeTextSize)
		}
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("malformed notice list: %w", err)
	}
	if delegation.Verify(operator) != nil || !delegation.Key.Verify(sha256.Sum256(encoded[:signedSize]), encoded[signedSize:]) {
		return nil, errors.New("the notice list is not signed by a signing key of this network's operator")
	}
	return list, nil
}

// Bytes returns the signed encoding. The caller must not modify it.
func (list *NoticeList) Bytes() []byte { return list.encoded }

// ListCurrent returns the notices that have not expired at now, oldest first. list may be nil.
func (list *NoticeList) ListCurrent(now clock.Network) []Notice {
	if list == nil {
		return nil
	}
	return RemoveExpiredNotices(slices.Clone(list.notices), now)
}

// RemoveExpiredNotices modifies notices like slices.DeleteFunc.
func RemoveExpiredNotices(notices []Notice, now clock.Network) []Notice {
	return slices.DeleteFunc(notices, func(notice Notice) bool { return notice.ExpiresAt <= now })
}

// Replaces reports whether version is above that of list, which may be nil.
func (version NoticeListVersion) Replaces(list *NoticeList) bool {
	return list == nil || cmp.Or(cmp.Compare(version.MaxSerial, list.MaxSerial), cmp.Compare(version.Number, list.Number)) > 0
}

// AppliesTo is false once members has retired the signing key of a list with version.
func (version NoticeListVersion) AppliesTo(members *Roster) bool {
	return members.Serial <= version.MaxSerial
}
