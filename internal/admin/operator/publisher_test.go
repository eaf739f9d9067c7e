package operator

import (
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"treecast/internal/admin/enrollment"
	"treecast/internal/admin/rotation"
	"treecast/internal/core/node"
	"treecast/internal/format/clock"
	"treecast/internal/format/keys"
	"treecast/internal/host/desk"
	"treecast/internal/testutil/seedtest"
)

// runWithFakeTime passes test a network with four relays and a first roster.
func runWithFakeTime(t *testing.T, test func(*testing.T, *fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newUnstartedFixture(t)
		for index := range 4 {
			f.admit(fmt.Sprint(index))
		}
		f.publishRoster()
		test(t, f)
	})
}

// startPublisher runs a service without its directory node and its sockets.
func (f *fixture) startPublisher() *server {
	started, err := New(f.path).newServer(ServeOptions{Logger: slog.New(slog.DiscardHandler)})
	checkNoError(f.t, err)
	go started.runPublisher(f.t.Context())
	f.t.Cleanup(synctest.Wait)
	return started
}

func newLinkedStatus(isReady bool, serial uint64) node.Status {
	status := node.Status{IsReady: isReady, OutboundLinkCount: 1, KnownRosterSerial: serial}
	status.Time.Network = clock.Network(time.Now().UnixNano())
	return status
}

func advanceTime(duration time.Duration) {
	time.Sleep(duration)
	synctest.Wait()
}

func TestSnapshotNeitherPublishesNorAdmitsWithoutTheNetwork(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T, f *fixture) {
		member := f.admit("member")
		f.publishRoster()
		f.admit("change")
		earlier := f.invite("earlier", time.Hour).Invitation.Secret
		service := f.startPublisher()
		advanceTime(2 * catchUpTimeout)
		checkError(t, service.checkMayRedeem(t.Context(), earlier), "has not reached the network")
		checkError(t, service.checkMayAnswer(t.Context(), drawSeed()), "has not reached the network")
		checkNoError(t, service.checkMayAnswer(t.Context(), member.Keys.Identity))
		checkNoError(t, service.checkMayRedeem(t.Context(), f.invite("later", time.Hour).Invitation.Secret))
		// The node has only the certificate of a pending roster.
		service.monitor.recordStatus(newLinkedStatus(true, 3))
		advanceTime(2 * catchUpTimeout)
		checkError(t, service.checkMayRedeem(t.Context(), earlier), "did not sign")
		if health := service.describeHealth(); health.PublishedSerial != 2 || health.Warnings[0].Code != "roster_unknown" {
			t.Errorf("the health is %+v; expected serial 2 and roster_unknown", health)
		}
	})
}

func TestMinorityConfirmsNoRegistryWithoutTheOperator(t *testing.T) {
	for name, restore := range map[string]func(*fixture) *fixture{
		"backup": (*fixture).restoreBackup, "snapshot": (*fixture).takeSnapshot,
	} {
		t.Run(name, func(t *testing.T) {
			runWithFakeTime(t, func(t *testing.T, f *fixture) {
				f = restore(f)
				checkNoError(t, f.Revoke([]string{"0"}))
				service := f.startPublisher()
				for range 3 {
					service.monitor.recordStatus(newLinkedStatus(false, 1))
					advanceTime(catchUpTimeout)
				}
				if serial := service.state.Load().newest.Serial; serial != 1 {
					t.Errorf("roster %d was published on the word of one link", serial)
				}
				checkNoError(t, f.ConfirmNoNetwork())
				if advanceTime(time.Second); service.state.Load().newest.IsActive(1) {
					t.Error("the revocation is not published")
				}
				checkNoError(t, service.checkMayRedeem(t.Context(), enrollment.Secret{}))
			})
		})
	}
}

func TestRevocationTakesEffectWithinTwoDelays(t *testing.T) {
	for name, clockError := range map[string]time.Duration{"pending roster": 0, "postdated roster": 8 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			runWithFakeTime(t, func(t *testing.T, f *fixture) {
				f.admit("change")
				_, err := f.publish(time.Now().Add(clockError), 0, &rotation.Queue{}, skipListing)
				checkNoError(t, errors.Join(err, f.Revoke([]string{"0"})))
				revokedAt, service := time.Now(), f.startPublisher()
				service.monitor.recordStatus(newLinkedStatus(true, 2))
				advanceTime(smallNetworkActivationDelay * 3 / 2)
				newest := service.state.Load().newest
				delay := desk.GetActivationTime(newest.Header).Sub(revokedAt)
				if newest.IsActive(1) || delay < smallNetworkActivationDelay || delay > 2*smallNetworkActivationDelay {
					t.Errorf("roster %d takes effect after %v; the revoked member is active: %t", newest.Serial, delay, newest.IsActive(1))
				}
			})
		})
	}
}

func TestServiceWithoutARosterTakesTheOneThatRecoverImports(t *testing.T) {
	t.Parallel()
	f := newUnstartedFixture(t)
	restored := f.restoreBackup()
	service, err := restored.newServer(ServeOptions{Logger: slog.New(slog.DiscardHandler)})
	checkNoError(t, errors.Join(err, f.RotateSigningKey(f.GetOperatorKeyFile())))
	for index := range 3 {
		f.admit(fmt.Sprint(index))
	}
	offer := rotation.Offer{Listed: f.publishRoster().Member(directoryIndex).Keys.Onion, Next: keys.OnionPublic{9}}
	checkError(t, service.addDirectoryOffer(t.Context(), offer), rotation.ErrOutdatedOffer.Error())
	restored.recoverFrom(f)
	service.pollRegistry()
	checkNoError(t, service.addDirectoryOffer(t.Context(), offer))
}

func TestRevocationThatNoRosterCanCarryIsReported(t *testing.T) {
	f := newFixture(t)
	restored := f.restoreBackup()
	checkNoError(t, f.RotateSigningKey(f.GetOperatorKeyFile()))
	f.publishRoster()
	restored.recoverFrom(f)
	restored.invite("invited", time.Hour)
	checkNoError(t, restored.Revoke([]string{"invited"}))
	checkError(t, restored.CheckRevocation(t.Context()), "rotate-signing-key")
	checkNoError(t, restored.Revoke([]string{"0"}))
	checkError(t, restored.CheckRevocation(t.Context()), "rotate-signing-key")
}

func TestNewKeyGetsNoRosterThatTheRelaysLack(t *testing.T) {
	f := newFixture(t)
	identity := f.admit("North").Keys.Identity
	firstRelay := f.publishRoster().Member(1).Keys.Identity
	service, err := f.newServer(ServeOptions{})
	checkNoError(t, err)
	_, err = service.serveRoster(nil, firstRelay)
	checkNoError(t, err)
	status := newLinkedStatus(true, 2)
	for _, status.NeighborRosterSerial = range []uint64{1, 2} {
		service.monitor.recordStatus(status)
		if _, err = service.serveRoster(nil, identity); (err == nil) != (status.NeighborRosterSerial == 2) {
			t.Errorf("the relays have roster %d, and the error is %v", status.NeighborRosterSerial, err)
		}
	}
}

func TestPublisherDoesNotRepeatTheCheckOfSet(t *testing.T) {
	f := newFixture(t)
	checkNoError(t, f.set("max_broadcast_rate=300"))
	if f.publishRoster().Parameters.MaxBroadcastRate != 300 || len(f.verdicts.verdictByOverrides) != 0 {
		t.Error("the roster lacks the override, or has waited for the model")
	}
}

func TestMinorityReleasesNoRosterToNewRelays(t *testing.T) {
	for name, test := range map[string]struct {
		linkCount         int
		reachableShare    float64
		age               time.Duration
		isReleaseExpected bool
	}{
		"one link":           {1, 0.3, time.Hour, false},
		"unsettled share":    {1, 0.5, 0, false},
		"links to most":      {2, 0, 0, true},
		"most are reachable": {1, 0.5, time.Hour, true},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFakeTime(t, func(t *testing.T, f *fixture) {
				identity := f.admit("North").Keys.Identity
				f.publishRoster()
				service, err := f.newServer(ServeOptions{})
				checkNoError(t, err)
				status := newLinkedStatus(false, 2)
				status.NeighborRosterSerial, status.OutboundLinkCount, status.ReachableShare = 2, test.linkCount, test.reachableShare
				status.RosterSerial, status.NeighborRosterHolderCount = 2, test.linkCount
				for range 1 + test.age/contactSampleInterval {
					service.monitor.recordStatus(status)
				}
				if service.describeHealth().HasSpread {
					t.Error("revoke would succeed without a majority")
				}
				if _, err = service.serveRoster(nil, identity); (err == nil) != test.isReleaseExpected {
					t.Errorf("the error is %v", err)
				}
			})
		})
	}
}

func TestCopyKeepsNoConfirmationThatTheNetworkIsGone(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T, f *fixture) {
		checkNoError(t, f.ConfirmNoNetwork())
		backup := f.restoreBackup()
		f.startPublisher()
		advanceTime(time.Second)
		for name, restored := range seedtest.IterateMap(map[string]*fixture{"backup": backup, "snapshot": f.takeSnapshot()}) {
			checkNoError(t, restored.RotateSigningKey(f.GetOperatorKeyFile()))
			service := restored.startPublisher()
			if advanceTime(time.Second); service.state.Load().newest.Serial != 1 {
				t.Errorf("the %s has published without the network", name)
			}
		}
	})
}
