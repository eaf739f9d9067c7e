// Package desk joins a network with an invitation, and runs a node across the
// changes of its own membership.
//
// A new key is pending: it is in the file key_file + ".pending" until a roster that
// lists it is in force, and then replaces key_file.
package desk

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"net"
	"net/netip"
	"path/filepath"

	"treecast/internal/admin/enrollment"
	"treecast/internal/format/keys"
	"treecast/internal/host/config"
	"treecast/internal/host/store"
)

// DefaultPort is a relay's port for peers. The API has the next one.
const DefaultPort = 7400

const (
	// A relay's upload_mbit_s is this share of its measured upload, up to a limit.
	usableUploadShare       = 0.8
	maxUploadMbitsPerSecond = 100
)

// RelayMode says whether a desk offers to relay.
type RelayMode string

// The relay modes.
const (
	// RelayAuto relays if the test passes. It is the default, because the fault
	// bound applies to the relays, and colluders always volunteer.
	RelayAuto RelayMode = "auto"
	RelayYes  RelayMode = "yes"
	RelayNo   RelayMode = "no"
)

// JoinOptions are the choices of a joining desk.
type JoinOptions struct {
	ConfigFile string
	Relay      RelayMode
	// Port is 0 for DefaultPort, or for the port of an earlier join.
	Port uint16
}

// JoinResult describes a recorded join.
type JoinResult struct {
	enrollment.JoinResponse
	// IsRejoin: the desk had a configuration, and keeps its data.
	IsRejoin bool
}

// GetPendingKeyFile returns the path of the key that is not in force yet.
func GetPendingKeyFile(settings config.Node) string { return settings.KeyFile + ".pending" }

// NewSettings returns the configuration of a new member, with paths relative to its file.
func NewSettings(operator keys.OperatorPublic, apiPort uint16) config.Node {
	settings := config.NewDefaultNode()
	settings.DataDir, settings.KeyFile, settings.RosterFile = "data", "node.key", "roster.bin"
	settings.OperatorKey, settings.APIToken = operator, rand.Text()
	settings.APIAddress = netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), apiPort)
	return settings
}

// SaveSettings durably replaces a configuration file.
func SaveSettings(configFile string, settings config.Node) error {
	text, err := config.Format(settings)
	if err != nil {
		return err
	}
	return store.WriteFileAtomically(configFile, text, config.SecretFileMode)
}

// CreateKey durably writes a new key file, and returns its key.
func CreateKey(keyFile string) (keys.MemberPrivate, error) {
	var seed [keys.Size]byte
	_, _ = rand.Read(seed[:]) // crypto/rand.Read never fails.
	return keys.NewMemberPrivate(seed), store.WriteFileAtomically(keyFile, config.FormatMemberKey(seed), config.SecretFileMode)
}

// Join creates a key, has the operator record its public half, and writes the
// configuration. It is safe to repeat after any failure.
func Join(ctx context.Context, invitation enrollment.Invitation, options JoinOptions) (JoinResult, error) {
	if err := store.CreateDirectory(filepath.Dir(options.ConfigFile)); err != nil {
		return JoinResult{}, err
	}
	lock, err := store.LockFile(options.ConfigFile + ".lock")
	if err != nil {
		return JoinResult{}, fmt.Errorf("another join is in progress: %w", err)
	}
	defer lock.Close()
	settings, isRejoin, err := loadOrCreateSettings(invitation.Operator, options)
	if err != nil {
		return JoinResult{}, err
	}
	resolved, err := settings.ResolvePaths(options.ConfigFile)
	if err != nil {
		return JoinResult{}, err
	}
	// The draft outlives a lost answer, so that a repeat presents the same key.
	draftFile := resolved.KeyFile + ".draft"
	member, err := config.ReadMemberKey(draftFile)
	if errors.Is(err, fs.ErrNotExist) {
		member, err = CreateKey(draftFile)
	}
	if err != nil {
		return JoinResult{}, err
	}
	response, err := requestJoin(ctx, invitation, member, options.Relay, cmp.Or(options.Port, settings.APIAddress.Port()-1))
	if err != nil {
		return JoinResult{}, err
	}
	settings.JoinAddress, settings.JoinMinSerial = invitation.Address, invitation.MinSerial
	if measured := response.UploadMbitsPerSecond; measured > 0 && !isRejoin {
		settings.UploadMbitsPerSecond = min(max(math.Floor(usableUploadShare*measured), enrollment.MinRelayMbitsPerSecond), maxUploadMbitsPerSecond)
	}
	if err := SaveSettings(options.ConfigFile, settings); err != nil {
		return JoinResult{}, err
	}
	return JoinResult{response, isRejoin}, store.RenameFile(draftFile, GetPendingKeyFile(resolved))
}

func loadOrCreateSettings(operator keys.OperatorPublic, options JoinOptions) (settings config.Node, exists bool, err error) {
	if options.Port == math.MaxUint16 {
		return settings, false, fmt.Errorf("port is %d; expected a lower one, because the API takes the next", options.Port)
	}
	switch settings, err = config.Read(options.ConfigFile); {
	case err == nil && settings.OperatorKey != operator:
		return settings, true, fmt.Errorf("%s belongs to another network; choose a new directory with --config", options.ConfigFile)
	case !errors.Is(err, fs.ErrNotExist):
		return settings, true, err
	}
	settings = NewSettings(operator, cmp.Or(options.Port, DefaultPort)+1)
	listener, err := net.Listen("tcp", settings.APIAddress.String())
	if err != nil {
		return settings, false, fmt.Errorf("the API cannot use its port; choose another pair of ports with --port: %w", err)
	}
	return settings, false, listener.Close()
}

func requestJoin(ctx context.Context, invitation enrollment.Invitation, member keys.MemberPrivate, mode RelayMode, port uint16) (enrollment.JoinResponse, error) {
	service, err := enrollment.NewClient(invitation.Service, member)
	if err != nil {
		return enrollment.JoinResponse{}, err
	}
	request := enrollment.JoinRequest{Secret: invitation.Secret, Keys: enrollment.MemberKeys(member.Public())}
	if mode != RelayNo {
		request.Relay = &enrollment.RelayOffer{IsRequired: mode == RelayYes}
		var listenIP netip.Addr // all interfaces, unless the whole network is on loopback
		if address, _ := netip.ParseAddrPort(invitation.Address); address.Addr().IsLoopback() {
			listenIP = address.Addr()
		}
		if responder, err := enrollment.StartResponder(netip.AddrPortFrom(listenIP, port)); err == nil {
			defer responder.Close()
			request.Relay.Port, request.Relay.Token = port, responder.Token
		}
	}
	return service.Join(ctx, request)
}
