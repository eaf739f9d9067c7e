package roster_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
)

func newNoticeSigner(operatorSeed byte, maxSerial uint64) roster.Signer {
	return roster.NewSigner(keys.NewOperatorPrivate([keys.Size]byte{operatorSeed}), keys.NewSigningPrivate([keys.Size]byte{9}), maxSerial)
}

func signNotices(t testing.TB, signer roster.Signer, number uint64, notices ...roster.Notice) *roster.NoticeList {
	list, err := signer.SignNoticeList(number, notices)
	if err != nil {
		t.Fatal(err)
	}
	return list
}

func TestNoticeListIsValidOnlyUnchangedAndInItsNetwork(t *testing.T) {
	signer, notices := newNoticeSigner(1, 100), []roster.Notice{{Number: 1, ExpiresAt: 10, Text: "first"}, {Number: 2, ExpiresAt: 20, Text: "second"}}
	list := signNotices(t, signer, 2, notices...)
	if !slices.Equal(list.ListCurrent(9), notices) || !slices.Equal(list.ListCurrent(10), notices[1:]) || len(list.ListCurrent(20)) > 0 {
		t.Errorf("the current notices at 9, 10 and 20 are %v, %v and %v", list.ListCurrent(9), list.ListCurrent(10), list.ListCurrent(20))
	}
	if _, err := roster.ParseNoticeList(list.Bytes(), newNoticeSigner(2, 100).Operator); err == nil {
		t.Error("another network accepts the list")
	}
	for offset := range list.Bytes() {
		changed := bytes.Clone(list.Bytes())
		changed[offset]++
		for _, encoded := range [][]byte{changed, list.Bytes()[:offset]} {
			if _, err := roster.ParseNoticeList(encoded, signer.Operator); err == nil {
				t.Errorf("a list that is changed or truncated at offset %d is accepted", offset)
			}
		}
	}
	largest := roster.Notice{Text: strings.Repeat("x", roster.MaxNoticeTextSize)}
	signNotices(t, signer, 3, slices.Repeat([]roster.Notice{largest}, roster.MaxNoticeCount)...)
	if _, err := signer.SignNoticeList(3, make([]roster.Notice, roster.MaxNoticeCount+1)); err == nil {
		t.Error("a list with more than MaxNoticeCount notices is accepted")
	}
}

func TestNewSigningKeyOutranksEveryNoticeListOfAStolenOne(t *testing.T) {
	stolen, next := signNotices(t, newNoticeSigner(1, 100), 1<<64-1), signNotices(t, newNoticeSigner(1, 200), 1)
	if !next.Replaces(stolen) || stolen.Replaces(next) || next.Replaces(next) {
		t.Errorf("%v must replace %v, and neither may replace the former", next.NoticeListVersion, stolen.NoticeListVersion)
	}
	if stolen.AppliesTo(&roster.Roster{Header: roster.Header{Serial: 101}}) {
		t.Error("the list applies to a roster that has retired its key")
	}
}

func FuzzParseNoticeList(f *testing.F) {
	signer := newNoticeSigner(1, 100)
	f.Add(signNotices(f, signer, 1, roster.Notice{Number: 1, Text: "text"}).Bytes())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		version := roster.PeekNoticeListVersion(encoded)
		if list, err := roster.ParseNoticeList(encoded, signer.Operator); err == nil && list.NoticeListVersion != version {
			t.Errorf("the version is %v; PeekNoticeListVersion returned %v", list.NoticeListVersion, version)
		}
	})
}
