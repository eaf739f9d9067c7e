package transport

import (
	"crypto/tls"
	"sync"
	"testing"

	"treecast/internal/format/extension"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

// checkWithNote leaves note at member 0, and returns the one that it replaced.
func checkWithNote(t *testing.T, caller *testPeer, note Note) (result CheckResult, replaced Note) {
	result = caller.CheckRelay(t.Context(), 0, CheckRequest{IsPadded: true, ReplaceNote: func(stored Note) Note {
		replaced = stored
		return note
	}})
	return result, replaced
}

func TestCheckReportsTheCallerAndKeepsItsNote(t *testing.T) {
	network := newNetwork(t)
	caller, other := startPeer(t, newConfig(network, nonRelay)), startPeer(t, newConfig(network, 1))
	if result, _ := checkWithNote(t, caller, Note{}); result.Stage != CheckNotConnected {
		t.Errorf("a closed port gave %+v", result)
	}
	relay := startPeer(t, newConfig(network, 0))
	expected := CheckResult{
		Stage:      CheckAnswered,
		Version:    wire.Version,
		IsListed:   true,
		ObservedIP: network.Roster.Member(0).Address.Addr(),
	}
	for index, step := range []struct {
		caller           *testPeer
		note, storedNote Note
	}{{caller, Note{1}, Note{}}, {other, Note{2}, Note{}}, {caller, Note{3}, Note{1}}} {
		if result, replaced := checkWithNote(
			t,
			step.caller,
			step.note,
		); result != expected ||
			replaced != step.storedNote {
			t.Errorf(
				"check %d gave %+v and note %d; expected %+v and %d",
				index,
				result,
				replaced[0],
				expected,
				step.storedNote[0],
			)
		}
	}
	impostor := startPeer(t, Config{Roster: network.Roster, Self: nonRelay, Keys: network.Keys[3]})
	if result, _ := checkWithNote(
		t,
		impostor,
		Note{9},
	); result != (CheckResult{Stage: CheckAnswered, Version: wire.Version}) {
		t.Errorf("a caller with a wrong key got %+v; expected only the version", result)
	}
	if _, replaced := checkWithNote(t, caller, Note{}); replaced != (Note{3}) || len(relay.ups) > 0 {
		t.Errorf("the note is %d, and %d links came up; expected 3 and none", replaced[0], len(relay.ups))
	}
}

func TestCheckTakesAnotherVersionOnlyFromTheRelayItself(t *testing.T) {
	for name, test := range map[string]struct {
		protocol string
		key      roster.Index
		expected CheckResult
	}{
		"first release": {firstReleaseProtocol, 0, CheckResult{Stage: CheckAnswered, Version: 1}},
		"later release": {checkProtocol, 0, CheckResult{Stage: CheckAnswered, Version: wire.Version + 1}},
		"impostor":      {firstReleaseProtocol, 2, CheckResult{Stage: CheckConnected}},
	} {
		t.Run(name, func(t *testing.T) {
			network := newNetwork(t)
			identity, err := newLinkIdentity(Config{Roster: network.Roster, Keys: network.Keys[test.key]})
			if err != nil {
				t.Fatal(err)
			}
			identity.config.NextProtos, identity.config.VerifyConnection = []string{test.protocol}, nil
			listener, err := tls.Listen("tcp", network.Roster.Member(0).Address.String(), identity.config)
			if err != nil {
				t.Fatal(err)
			}
			defer listener.Close()
			go func() {
				if connection, err := listener.Accept(); err == nil {
					_, _ = connection.Write([]byte{wire.Version + 1})
					_ = connection.Close()
				}
			}()
			if result, _ := checkWithNote(t, startPeer(t, newConfig(network, 1)), Note{}); result != test.expected {
				t.Errorf("the result is %+v; expected %+v", result, test.expected)
			}
		})
	}
}

func TestCriticalFieldClosesALinkAndCountsOnlyFromADialedRelay(t *testing.T) {
	for expectedCount := range 2 {
		pair := startLinkedPair(t)
		sender, link, receiver := pair.client, pair.clientLink, pair.server
		if expectedCount == 1 {
			sender, link, receiver = pair.server, pair.serverLink, pair.client
		}
		sender.SendFrame(link, &wire.Frame{UnknownFields: []extension.Field{{Tag: 1}}})
		receiveEvent(t, receiver.frames)
		sender.SendFrame(link, &wire.Frame{UnknownFields: []extension.Field{{Tag: extension.Critical}}})
		receiveEvent(t, receiver.downs)
		if count := receiver.TakeNewerNeighborCount(); count != expectedCount ||
			receiver.TakeNewerNeighborCount() != 0 {
			t.Errorf("the count is %d; expected %d, and then 0", count, expectedCount)
		}
	}
}

func TestSizeProbeCountsEachRelayOnceUnlessALargeProbeIsAnswered(t *testing.T) {
	for answeredIndex, expectedSmallCount := range []int{0, 2} {
		network := newNetwork(t)
		caller := startPeer(t, newConfig(network, nonRelay))
		var responders sync.WaitGroup
		for index := range roster.Index(2) {
			relay := startPeer(t, newConfig(network, index))
			responders.Go(func() {
				// The large probe is sent first.
				probes := [2]receivedPacket{<-relay.received, <-relay.received}
				for range 2 {
					relay.SendPacket(
						nonRelay,
						wire.Packet{ProbeReply: &wire.ProbeReply{Nonce: probes[answeredIndex].packet.Probe.Nonce}},
					)
				}
			})
		}
		smallCount := caller.ProbeDatagramSize(t.Context(), []roster.Index{0, 1, 2})
		responders.Wait()
		if smallCount != expectedSmallCount {
			t.Errorf("answers to probe %d gave %d; expected %d", answeredIndex, smallCount, expectedSmallCount)
		}
	}
}
