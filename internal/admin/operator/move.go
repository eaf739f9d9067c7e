package operator

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"time"

	"treecast/internal/admin/appointment"
	"treecast/internal/admin/enrollment"
	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
	"treecast/internal/host/transport"
	"treecast/internal/host/wait"
)

// A relay that finds itself at another IP address calls the service, which calls it back there. The next roster has the
// address, and a roster.AddressList has it until then. The operator's own node moves by a command, because nobody could verify its report.

const (
	// minMoveInterval bounds the writes that one desk can cause.
	minMoveInterval = 10 * time.Second
	// A list is signed and sent at most once per announceInterval plus announceDelayPerEntry
	// for each of its entries, which keeps it under 1 kB/s on every link.
	announceInterval      = time.Second
	announceDelayPerEntry = 25 * time.Millisecond
	// announceSampleSize relays get the list from the service, because the directory node has no links after its own move.
	announceSampleSize = 8
)

// moveLimiter holds the time of each member's last attempt to move. The zero value is empty, and it is safe for concurrent use.
type moveLimiter struct{ attemptedAt sync.Map }

func (limiter *moveLimiter) allowAttempt(member roster.Index) bool {
	if last, exists := limiter.attemptedAt.Load(member); exists && time.Since(last.(time.Time)) < minMoveInterval {
		return false
	}
	limiter.attemptedAt.Store(member, time.Now())
	return true
}

// serveMove lists a relay at the IP address of its request, so a desk cannot point the service or the network at another host.
func (server *server) serveMove(request *http.Request, identity keys.IdentityPublic) ([]byte, error) {
	source, err := netip.ParseAddrPort(request.RemoteAddr)
	if err != nil {
		return nil, err
	}
	caller, err := server.operator.checkIn(identity)
	if err != nil {
		return nil, err
	}
	state := server.state.Load()
	if !isListed(state.newest, caller, identity) || !caller.Entry.Address.IsValid() || caller.isDirectory() {
		return nil, enrollment.NewRefusal("no roster lists this desk as a relay with an address")
	}
	listed := caller.Entry.Address
	address := netip.AddrPortFrom(source.Addr().Unmap(), listed.Port())
	answersAt := func(address netip.AddrPort) bool {
		return transport.CallRelayAt(request.Context(), state.newest, caller.Index, address, func(*tls.Conn) error { return nil }) == nil
	}
	switch {
	case address == listed:
		return nil, nil
	case !isReachableLike(address.Addr(), state.network.Addresses.Directory.Addr()):
		return nil, enrollment.NewRefusal("members may be unable to reach this relay's new address %s", address)
	case !server.moves.allowAttempt(caller.Index):
		return nil, enrollment.NewRefusal("a relay can move once in %v", minMoveInterval)
	case !answersAt(address):
		return nil, enrollment.NewRefusal("this relay does not answer at %s; open or forward that port", address)
	case answersAt(listed):
		return nil, enrollment.NewRefusal("a node with this desk's key still answers at %s", listed)
	}
	// The address may still be listed for another relay, which has then lost it.
	err = server.operator.updateForDesk(request.Context(), func(registry *registry) error {
		desk, err := registry.findClaimant(identity[:])
		if err != nil {
			return err
		} else if desk == nil || !desk.isMember() || desk.Entry.Keys.Identity != identity {
			return errKeyRefused
		}
		return registry.moveDesk(desk, address)
	})
	if err == nil {
		server.Logger.Info("a relay has moved", "name", caller.Name)
	}
	return nil, err
}

func (registry *registry) moveDesk(desk *Desk, address netip.AddrPort) error {
	desk.Entry.Address, desk.AddressSerial = address, registry.Serial+1
	registry.MoveCount++
	return errors.Join(registry.claimEntry(desk, *desk.Entry), registry.putDesk(desk))
}

// Move gives the operator's host a new IP address, and keeps its ports. If joinAddress is empty,
// the one in invitations follows, unless it names another host. It returns the new addresses.
func (operator *Operator) Move(ip netip.Addr, joinAddress string) (moved Addresses, err error) {
	err = operator.update(func(registry *registry) error {
		present := registry.Addresses.Directory
		if registry.Addresses.setIP(ip); joinAddress != "" {
			registry.Addresses.Join = joinAddress
		}
		if err := registry.Addresses.validate(); err != nil {
			return err
		}
		if moved = registry.Addresses; present.Addr().IsLoopback() || !isReachableLike(moved.Directory.Addr(), present.Addr()) {
			return fmt.Errorf("the network cannot move from %s to %s; the new address must have the same IP version, be public if the present one is, "+
				"and neither may be a loopback address", present.Addr(), ip)
		}
		directory, err := registry.getDesk(directoryName)
		if err != nil {
			return err
		}
		return registry.moveDesk(directory, moved.Directory)
	})
	return moved, err
}

func (addresses *Addresses) setIP(ip netip.Addr) {
	if host, port, _ := net.SplitHostPort(addresses.Join); host == addresses.Directory.Addr().String() {
		addresses.Join = net.JoinHostPort(ip.Unmap().String(), port)
	}
	addresses.Directory = netip.AddrPortFrom(ip.Unmap(), addresses.Directory.Port())
}

// mergeOwnAddress follows the adoption of a roster. That roster's address applies, unless Move has run since ownSerial was signed.
func (registry *registry) mergeOwnAddress(ownSerial uint64) error {
	directory, err := registry.getDesk(directoryName)
	switch {
	case err != nil:
		return err
	case directory.AddressSerial > ownSerial:
		return registry.moveDesk(directory, registry.Addresses.Directory)
	case directory.Entry.Address.IsValid():
		registry.Addresses.setIP(directory.Entry.Address.Addr())
	}
	return nil
}

// announceAddresses signs a list after each move, and sends it until a roster with its addresses is in force.
func (server *server) announceAddresses(ctx context.Context) {
	var listedMoveCount, relaysSerial uint64
	for delay := time.Duration(0); wait.Sleep(ctx, announceInterval+delay) == nil; {
		state, list := server.state.Load(), server.addressList.Load()
		if state.newest == nil {
			continue
		}
		// A restored registry does not know which roster the relays use.
		network := server.operator.loadedNetwork.Load()
		if network.MoveCount != listedMoveCount || list != nil && network.IsRestored && min(relaysSerial, network.Delegation.MaxSerial) > list.LastSerial {
			signed, moveCount, err := server.operator.signAddressList(state.newest.Serial, relaysSerial, list)
			if err != nil {
				server.Logger.Warn("cannot sign the relays' new addresses", "error", err)
				continue
			}
			list, listedMoveCount = signed, moveCount
			server.addressList.Store(list)
		}
		if delay = 0; list != nil && server.monitor.getContact().serialInForce <= list.LastSerial {
			caller := state.newCaller()
			caller.Roster, delay = state.newest.WithAddresses(list), time.Duration(list.CountAddresses())*announceDelayPerEntry
			relaysSerial = sendAddressList(ctx, caller, list)
		}
	}
}

// signAddressList returns nil if no roster that may be in force lacks an address. previous may be nil.
func (operator *Operator) signAddressList(newestSerial, relaysSerial uint64, previous *roster.AddressList) (list *roster.AddressList, moveCount uint64, err error) {
	err = operator.view(func(registry *registry) error {
		desks, err := registry.listDesks()
		addresses := map[roster.Index]netip.AddrPort{}
		// The directory node comes first. Any excess waits for the roster.
		slices.SortStableFunc(desks, func(a, b *Desk) int { return int(a.Index) - int(b.Index) })
		for _, desk := range desks {
			isTrusted := !registry.IsRestored || desk.isDirectory() && desk.AddressSerial > registry.Serial
			if desk.isMember() && desk.Entry.Address.IsValid() && desk.AddressSerial >= newestSerial && isTrusted && len(addresses) < roster.MaxMovedCount {
				addresses[desk.Index] = desk.Entry.Address
			}
		}
		if moveCount = registry.MoveCount; err != nil || len(addresses) == 0 {
			return err
		}
		version := roster.AddressListVersion{LastSerial: registry.Serial, Number: uint64(time.Now().UnixMicro())}
		if registry.IsRestored {
			version.LastSerial = max(version.LastSerial, relaysSerial)
		}
		if version.LastSerial = min(version.LastSerial, registry.Delegation.MaxSerial); previous != nil {
			version.Number = max(version.Number, previous.Number+1)
		}
		list, err = registry.getSigner().SignAddressList(version, addresses)
		return err
	})
	return list, moveCount, err
}

// sendAddressList returns the median of the roster serials that the relays know, or 0.
func sendAddressList(ctx context.Context, caller appointment.Caller, list *roster.AddressList) uint64 {
	relays := append(caller.SampleRelays(announceSampleSize), directoryIndex)
	serials := make([]uint64, len(relays))
	var calls sync.WaitGroup
	for index, relay := range relays {
		calls.Go(func() {
			report, _ := caller.CallRelay(ctx, relay, appointment.Request{Addresses: list.Bytes()}) // The next round asks others.
			serials[index] = report.RosterSerial
		})
	}
	calls.Wait()
	if serials = slices.DeleteFunc(serials, func(serial uint64) bool { return serial == 0 }); len(serials) == 0 {
		return 0
	}
	slices.Sort(serials)
	return serials[len(serials)/2]
}
