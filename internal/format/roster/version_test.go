package roster_test

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"math"
	"net/netip"
	"os"
	"reflect"
	"strings"
	"testing"

	"treecast/internal/format/extension"
	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
	"treecast/internal/testutil/rostertest"
)

func addField(tag extension.Tag) updateEdit {
	return editHeader(func(header *roster.Header) {
		header.UnknownFields = []extension.Field{{Tag: tag, Value: []byte("value")}}
	})
}

func newSigner(operator keys.OperatorPrivate) roster.Signer {
	return roster.NewSigner(operator, operator.DeriveSigningKey(), math.MaxUint64)
}

// The first release wrote the file, for the keys of rostertest.NewNetwork.
func TestRosterOfTheFirstReleaseOpensAndEncodesUnchanged(t *testing.T) {
	operator := rostertest.NewNetwork(t, 4, nil).Operator
	encoded, err := os.ReadFile("testdata/version1.roster")
	if err != nil {
		t.Fatal(err)
	}
	parsed, err := roster.Parse(encoded, operator.Public())
	if err != nil {
		t.Fatal(err)
	}
	expected := roster.Scalars{
		TreesPerRound: 1, BatchSize: 128, MinPoolSize: 24, RoundMs: 1000, SlotMs: 550, BranchSlotMs: 350, GuardMs: 150,
		ParityFragments: 1, MaxBurstSize: 3, RetryDelayMs: 2000, UnusedDelayMs: 3000, MaxBroadcastRate: 500,
		TokenThresholdPercent: 90, TokenIssueRate: 1000, MaxChannelLength: 3, MessageLifetimeHours: 24,
		OnionKeyLifetimeS: 86400, FaultBound: 0.35,
	}
	if parsed.Parameters.Scalars != expected || parsed.MemberCount() != 4 {
		t.Errorf(
			"parsed %d members and %+v; expected 4 and %+v",
			parsed.MemberCount(),
			parsed.Parameters.Scalars,
			expected,
		)
	}
	if signed, err := roster.Sign(operator, parsed.Header, listMembers(parsed)); err != nil || !signed.Equal(parsed) {
		t.Errorf("the roster encodes differently (error: %v)", err)
	}
}

func TestOptionalFieldIsSkippedAndSurvivesADownload(t *testing.T) {
	network := rostertest.NewNetwork(t, 4, nil)
	next := rostertest.SignUpdate(t, network.Operator, network.Roster, addField(extension.Critical-1))
	if !reflect.DeepEqual(next.Parameters, network.Roster.Parameters) || len(next.UnknownFields) != 1 {
		t.Errorf("parsed %+v; expected unchanged parameters and one unknown field", next.Header)
	}
	history := roster.NewHistory(network.Roster, 0)
	if !history.RecordCertificate(next.Certificate()) || history.GetUpgradeError() != nil {
		t.Errorf("the roster is not downloaded (error: %v)", history.GetUpgradeError())
	}
	var encoded bytes.Buffer
	err := roster.NewAssembler(next.Certificate(), network.Roster).
		WriteChunk(&encoded, next.BuildChunk(network.Roster, 0))
	if err != nil || !bytes.Equal(encoded.Bytes(), next.Bytes()) {
		t.Errorf("the assembled roster differs (error: %v)", err)
	}
}

func TestRosterOfALaterReleaseRequiresAnUpgradeUntilItIsWithdrawn(t *testing.T) {
	network := rostertest.NewNetwork(t, 4, nil)
	operator := network.Operator.Public()
	for name, edit := range map[string]updateEdit{
		"critical field": addField(math.MaxUint16),
		"batch_size":     editHeader(func(header *roster.Header) { header.Parameters.BatchSize = math.MaxUint32 }),
	} {
		header := network.Roster.Header
		header.Serial, header.ActivationRound = 2, 10
		members := edit(&header, listMembers(network.Roster))
		encoded, encodedCertificate, err := newSigner(network.Operator).Encode(header, members)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := roster.Parse(encoded, operator); !errors.Is(err, extension.ErrUpgradeRequired) {
			t.Errorf("%s: Parse returned %v; expected ErrUpgradeRequired", name, err)
		}
		certificate, err := roster.ParseCertificate(encodedCertificate, operator)
		if err != nil {
			t.Fatal(err)
		}
		history := roster.NewHistory(network.Roster, 0)
		if history.RecordCertificate(certificate) || history.IsStale(getRoundStart(9)) ||
			!history.IsStale(getRoundStart(10)) {
			t.Errorf("%s: expected no download, and a stale roster from round 10", name)
		}
		if err := history.GetUpgradeError(); err == nil || !strings.Contains(err.Error(), name) {
			t.Errorf("GetUpgradeError returned %v; expected an error with %q", err, name)
		}
		replacement := rostertest.SignUpdate(t, network.Operator, network.Roster,
			editHeader(func(header *roster.Header) { header.Serial = 3 }))
		if err := errors.Join(
			history.Add(replacement),
			history.GetUpgradeError(),
		); err != nil ||
			history.IsStale(getRoundStart(10)) {
			t.Errorf("%s: got %v after a supported roster; expected no error", name, err)
		}
	}
}

// FuzzParse signs its input, to reach the checks behind the signature.
func FuzzParse(f *testing.F) {
	network := rostertest.NewNetwork(f, 5, func(_ *roster.Parameters, members []roster.Member) {
		members[2].IsRelay, members[2].Address = false, netip.AddrPort{}
	})
	signer, identity := newSigner(network.Operator), network.Roster.Member(2).Keys.Identity
	for _, signed := range []*roster.Roster{network.Roster, rostertest.SignUpdate(f, network.Operator, network.Roster, addField(99))} {
		seed := signed.Bytes()[:len(signed.Bytes())-ed25519.SignatureSize]
		if !bytes.Equal(signer.SignUnsigned(seed), signed.Bytes()) {
			f.Fatal("the fuzz target does not sign as Sign does")
		}
		f.Add(seed)
		withoutPort := bytes.Clone(seed)
		withoutPort[bytes.Index(seed, identity[:])+3*keys.Size] = 1 // the first byte of the IP address
		f.Add(withoutPort)
	}
	f.Fuzz(func(t *testing.T, unsigned []byte) {
		encoded := signer.SignUnsigned(unsigned)
		parsed, err := roster.Parse(encoded, network.Operator.Public())
		if err != nil {
			return
		}
		// Only Sign looks for repeated keys, because that needs a table of all members.
		signed, err := signer.Sign(parsed.Header, listMembers(parsed))
		// The preamble's max_channel_length is capped, and a field replaces it.
		if err == nil {
			unsigned = bytes.Clone(unsigned)
			copy(unsigned[channelLengthOffset:][:4], signed.Bytes()[channelLengthOffset:])
			encoded = signer.SignUnsigned(unsigned)
		}
		if err != nil && !strings.Contains(err.Error(), "same identity key") ||
			err == nil && !bytes.Equal(signed.Bytes(), encoded) {
			t.Errorf("an accepted roster does not encode to the same bytes (error: %v)", err)
		}
	})
}
