package roster_test

import (
	"bytes"
	"errors"
	"net/netip"
	"strings"
	"testing"

	"treecast/internal/format/clock"
	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
	"treecast/internal/testutil/rostertest"
)

type updateEdit = func(*roster.Header, []roster.Member) []roster.Member

func editHeader(edit func(*roster.Header)) updateEdit {
	return func(header *roster.Header, members []roster.Member) []roster.Member {
		edit(header)
		return members
	}
}

func editFirstMember(edit func(*roster.Member)) updateEdit {
	return func(_ *roster.Header, members []roster.Member) []roster.Member {
		edit(&members[0])
		return members
	}
}

// revokeChangeAndAppend touches three entries, and shifts the rank of every later relay.
func revokeChangeAndAppend(_ *roster.Header, members []roster.Member) []roster.Member {
	members[1].IsRevoked, members[3].Domain = true, 9999
	return append(members, roster.Member{Keys: keys.NewMemberPrivate([keys.Size]byte{1}).Public()})
}

func getRoundStart(round uint64) clock.Network {
	return roster.Header{ActivationRound: round, Parameters: roster.NewDefaultParameters(0)}.GetActivation()
}

func TestRevokedMemberKeepsItsIndexAndIsNoRelay(t *testing.T) {
	network := rostertest.NewNetwork(t, 8, nil)
	next := rostertest.SignUpdate(t, network.Operator, network.Roster, revokeChangeAndAppend)
	if _, isRelay := next.RelayRank(1); isRelay || next.IsActive(1) || !next.Member(1).IsRevoked || next.Member(1).IsRelay {
		t.Errorf("member 1 is %+v; expected a revoked member that is no relay", next.Member(1))
	}
	if next.MemberCount() != 9 || next.ActiveCount() != 8 || next.RelayCount() != 7 || next.Member(2) != network.Roster.Member(2) {
		t.Errorf("got %d members, %d active, %d relays; expected 9, 8, 7 and member 2 unchanged", next.MemberCount(), next.ActiveCount(), next.RelayCount())
	}
}

func TestHistoryRefusesUnsafeUpdatesWithTheReason(t *testing.T) {
	network := rostertest.NewNetwork(t, 8, nil)
	for expected, edit := range map[string]updateEdit{
		"serial 1":               editHeader(func(header *roster.Header) { header.Serial = 1 }),
		"message_lifetime_hours": editHeader(func(header *roster.Header) { header.Parameters.MessageLifetimeHours++ }),
		"parity_fragments":       editHeader(func(header *roster.Header) { header.Parameters.ParityFragments++ }),
		"never removed":          func(_ *roster.Header, members []roster.Member) []roster.Member { return members[:7] },
		"revokes":                editFirstMember(func(member *roster.Member) { member.IsRevoked = true }),
		"new key file":           editFirstMember(func(member *roster.Member) { member.Keys.Transport[0]++ }),
		"bind that port":         editFirstMember(func(member *roster.Member) { member.Address = netip.MustParseAddrPort("127.0.0.1:99") }),
	} {
		history := roster.NewHistory(network.Roster, 0)
		next := rostertest.SignUpdate(t, network.Operator, network.Roster, edit)
		err := history.Add(next)
		if err == nil || !strings.Contains(err.Error(), expected) || history.GetNewest() != network.Roster {
			t.Errorf("got %v; expected a refusal that contains %q", err, expected)
		}
		// The rest of the network moves on only if the reason is this member's own.
		if history.IsStale(getRoundStart(0)) != errors.Is(err, roster.ErrMemberChanged) || history.RecordCertificate(next.Certificate()) {
			t.Errorf("%s: IsStale is %v, or the roster would be downloaded again", expected, history.IsStale(getRoundStart(0)))
		}
	}
}

func TestCertificateOfAShorterRosterRaisesTheKnownSerial(t *testing.T) {
	network := rostertest.NewNetwork(t, 8, nil)
	shorter := rostertest.SignUpdate(t, network.Operator, network.Roster, func(_ *roster.Header, members []roster.Member) []roster.Member { return members[:7] })
	history := roster.NewHistory(network.Roster, 0)
	if history.RecordCertificate(shorter.Certificate()); history.GetKnownSerial() != shorter.Serial {
		t.Errorf("the known serial is %d; expected %d", history.GetKnownSerial(), shorter.Serial)
	}
}

func TestHistoryHoldsOnePendingRoster(t *testing.T) {
	network := rostertest.NewNetwork(t, 8, nil)
	sign := func(serial, round uint64) *roster.Roster {
		return rostertest.SignUpdate(t, network.Operator, network.Roster,
			editHeader(func(header *roster.Header) { header.Serial, header.ActivationRound = serial, round }))
	}
	withdrawn, replacement, later := sign(2, 1000), sign(3, 10), sign(4, 20)
	history := roster.NewHistory(network.Roster, 0)
	if err := errors.Join(history.Add(withdrawn), history.Add(replacement)); err != nil {
		t.Fatal(err)
	}
	if err := history.Add(later); !errors.Is(err, roster.ErrUpdatePending) {
		t.Errorf("got %v; expected ErrUpdatePending", err)
	}
	if history.Activate(getRoundStart(9)) != nil || history.Activate(getRoundStart(10)) != replacement || history.IsStale(getRoundStart(19)) || !history.IsStale(getRoundStart(20)) {
		t.Error("expected serial 3 in force from round 10, and stale from round 20")
	}
	if err := history.Add(later); err != nil || history.Activate(getRoundStart(20)) != later || history.IsStale(getRoundStart(2000)) {
		t.Errorf("got %v; expected serial 4 in force from round 20", err)
	}
}

// A restarted member passes the rosters on its disk to History before any is activated.
func TestHistoryReportsRevocationBehindPendingRoster(t *testing.T) {
	network := rostertest.NewNetwork(t, 8, nil)
	pending := rostertest.SignUpdate(t, network.Operator, network.Roster, editHeader(func(header *roster.Header) { header.ActivationRound = 10 }))
	revocation := rostertest.SignUpdate(t, network.Operator, pending, func(header *roster.Header, members []roster.Member) []roster.Member {
		header.ActivationRound, members[0].IsRevoked = 20, true
		return members
	})
	history := roster.NewHistory(network.Roster, 0)
	if err := errors.Join(history.Add(pending), history.Add(revocation)); !errors.Is(err, roster.ErrMemberChanged) {
		t.Errorf("got %v; expected ErrMemberChanged", err)
	}
	if history.Activate(getRoundStart(10)) != pending || history.IsRevoked(getRoundStart(19)) || !history.IsRevoked(getRoundStart(20)) {
		t.Error("expected the pending roster in force from round 10, and the revocation from round 20")
	}
}

func TestChunksRestoreTheRosterFromTheChangedEntries(t *testing.T) {
	network := rostertest.NewNetwork(t, 1100, nil)
	next := rostertest.SignUpdate(t, network.Operator, network.Roster, revokeChangeAndAppend)
	const recordSize = roster.MaxChunkSize / 512
	for base, expectedCount := range map[*roster.Roster]int{network.Roster: 3, nil: 1101} {
		var encoded bytes.Buffer
		assembler, recordCount := roster.NewAssembler(next.Certificate(), network.Roster), 0
		for chunk := (roster.Chunk{}); !assembler.IsComplete(); recordCount += len(chunk.Records) / recordSize {
			chunk = next.BuildChunk(base, chunk.End)
			if err := assembler.WriteChunk(&encoded, chunk); err != nil {
				t.Fatal(err)
			}
		}
		if !bytes.Equal(encoded.Bytes(), next.Bytes()) || recordCount != expectedCount {
			t.Errorf("%d records gave %d bytes; expected the roster's %d bytes from %d records", recordCount, encoded.Len(), len(next.Bytes()), expectedCount)
		}
	}
}

func TestPreviousRosterIsInForceOnlyInItsRoundsAndWithoutASkippedSerial(t *testing.T) {
	network := rostertest.NewNetwork(t, 4, nil)
	history := roster.NewHistory(network.Roster, 0)
	activateSerial := func(serial uint64) {
		next := rostertest.SignUpdate(t, network.Operator, network.Roster, func(header *roster.Header, members []roster.Member) []roster.Member {
			header.Serial, header.ActivationRound = serial, 100*serial
			return members
		})
		if err := history.Add(next); err != nil || history.Activate(next.GetActivation()) != next {
			t.Fatalf("roster %d is not in force (error: %v)", serial, err)
		}
	}
	activateSerial(2)
	activateSerial(3)
	for round, expected := range map[uint64]bool{199: false, 200: true, 299: true, 300: false} {
		if actual := history.IsPreviousInForce(getRoundStart(round)); actual != expected {
			t.Errorf("IsPreviousInForce(%d) is %t; expected %t", round, actual, expected)
		}
	}
	if activateSerial(5); history.IsPreviousInForce(getRoundStart(499)) {
		t.Error("roster 3 counts as in force, although roster 4 may be")
	}
	if activateSerial(6 + roster.RestorationSerialGap); !history.IsPreviousInForce(getRoundStart(500)) {
		t.Error("roster 5 does not count as in force before the roster of a restoration")
	}
}

func TestPreviousRosterIsInForceBeforeTheFirstOfANewSigningKey(t *testing.T) {
	network := rostertest.NewNetwork(t, 4, nil)
	history := roster.NewHistory(network.Roster, 0)
	next := rostertest.SignUpdate(t, network.Operator, network.Roster, func(header *roster.Header, members []roster.Member) []roster.Member {
		header.Serial, header.ActivationRound, header.PreviousSerial = 1_000_000, 100, network.Roster.Serial
		return members
	})
	if err := history.Add(next); err != nil || history.Activate(next.GetActivation()) != next {
		t.Fatalf("roster %d is not in force (error: %v)", next.Serial, err)
	}
	if !history.IsPreviousInForce(getRoundStart(99)) {
		t.Error("the node does not return to the previous roster")
	}
}

func FuzzParseCertificate(f *testing.F) {
	network := rostertest.NewNetwork(f, 4, nil)
	signed := rostertest.SignUpdate(f, network.Operator, network.Roster, addField(99)).Certificate().Bytes()
	f.Add(signed)
	f.Add(signed[:len(signed)-1])
	f.Add(network.Roster.Bytes())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if _, err := roster.ParseCertificate(encoded, network.Operator.Public()); (err == nil) != bytes.Equal(encoded, signed) {
			t.Errorf("got %v; expected that only the signed certificate is accepted", err)
		}
	})
}

func FuzzAssembler(f *testing.F) {
	network := rostertest.NewNetwork(f, 6, nil)
	next := rostertest.SignUpdate(f, network.Operator, network.Roster, revokeChangeAndAppend)
	f.Add(uint32(0), uint32(7), next.BuildChunk(network.Roster, 0).Records)
	f.Add(uint32(0), uint32(7), next.BuildChunk(nil, 0).Records[1:])
	f.Add(uint32(0), uint32(7), []byte{})
	f.Fuzz(func(t *testing.T, first, end uint32, records []byte) {
		var encoded bytes.Buffer
		chunk := roster.Chunk{First: roster.Index(first), End: roster.Index(end), Records: records}
		writeErr := roster.NewAssembler(next.Certificate(), network.Roster).WriteChunk(&encoded, chunk)
		_, parseErr := roster.Parse(encoded.Bytes(), network.Operator.Public())
		if encoded.Len() > 2*len(next.Bytes()) || parseErr == nil && (writeErr != nil || !bytes.Equal(encoded.Bytes(), next.Bytes())) {
			t.Errorf("got %d bytes, %v and %v; expected a bounded output that parses only if it is the roster", encoded.Len(), writeErr, parseErr)
		}
	})
}
