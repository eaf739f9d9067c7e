// Package desk joins a network with an invitation, and runs a node across the
// changes of its own membership.
//
// A new key is pending: it is in the file key_file + ".pending" until a roster that
// lists it is in force, and then replaces key_file.
//
// Until then, a new node warns "joining" and answers busy, and one with an earlier key warns
// "key_pending" and works as usual. A further join keeps the pending key as key_file +
// ".superseded-ID", because a roster may list it already. The operator's node may be the only
// holder of the roster with its new key, so it alternates with the key in key_file + ".previous"
// until most relays accept the new one.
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
	"os"
	"path/filepath"
	"strings"

	"treecast/internal/admin/enrollment"
	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
	"treecast/internal/host/config"
	"treecast/internal/host/diskio"
	"treecast/internal/host/transport"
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
	// RelayDefault is RelayAuto for a new desk, because the fault bound applies to the relays,
	// and colluders always volunteer. Any other desk keeps its role,
	// so that a new key does not publish an address.
	RelayDefault RelayMode = ""
	// RelayAuto makes a public relay if that test passes, and otherwise an outbound one if the upload suffices.
	RelayAuto RelayMode = "auto"
	// RelayYes makes a public relay, and RelayOutbound an outbound one.
	RelayYes      RelayMode = "yes"
	RelayOutbound RelayMode = "outbound"
	RelayNo       RelayMode = "no"
)

// offersPort reports whether the desk may become a public relay.
func (mode RelayMode) offersPort() bool { return mode != RelayNo && mode != RelayOutbound }

// JoinOptions are the choices of a joining desk.
type JoinOptions struct {
	ConfigFile string
	Relay      RelayMode
	// Port is 0 for DefaultPort, or for the port of an earlier join.
	Port uint16
	// ListenPort is the port of this host to which a router forwards Port. If it is 0, that of listen_address applies, or else Port.
	ListenPort uint16
	// Address is the local IP to register for a relay. If it is invalid, a relay keeps
	// its address while the host has it, and otherwise the system selects one.
	Address netip.Addr
	// DownloadMbitsPerSecond, if not nil, replaces the configuration's download budget.
	DownloadMbitsPerSecond *float64

	// isRelayDefault: the user has not set Relay, although keepRole may have.
	isRelayDefault bool
	// listenAddress and gateway start as those of the configuration, and become them if the desk relays.
	listenAddress netip.AddrPort
	gateway       netip.Addr
	// gatewayFile names the router that an unfinished join has asked for a mapping, which may outlive that join.
	gatewayFile string
	// mappingOwner is that of the node's mappings.
	mappingOwner string
	// listedPort is the port of the desk's roster entry, or 0. The others are from the configuration.
	listedPort, storedListenPort, apiPort uint16
}

// JoinResult describes a recorded join.
type JoinResult struct {
	enrollment.JoinResponse
	// IsRejoin: the desk had a configuration, and keeps its data.
	IsRejoin bool
	// IsOutboundRelay: NonRelayReason, if there is one, says only why the desk is no public relay.
	IsOutboundRelay bool
	// UDPFault, if not empty, says why the desk can neither send anonymously nor relay.
	UDPFault string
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
	return diskio.WriteFileAtomically(configFile, text, config.SecretFileMode)
}

// CreateKey durably writes a new key file, and returns its key.
func CreateKey(keyFile string) (keys.MemberPrivate, error) {
	var seed [keys.Size]byte
	_, _ = rand.Read(seed[:]) // crypto/rand.Read never fails.
	return keys.NewMemberPrivate(
			seed,
		), diskio.WriteFileAtomically(
			keyFile,
			config.FormatMemberKey(seed),
			config.SecretFileMode,
		)
}

// Join creates a key, has the operator record its public half, and writes the
// configuration. It is safe to repeat after any failure.
func Join(ctx context.Context, invitation enrollment.Invitation, options JoinOptions) (JoinResult, error) {
	if options.Address.IsValid() && !transport.IsLocalIP(options.Address) {
		return JoinResult{}, fmt.Errorf("--address is %s; expected an address of this host. "+
			"Behind a router, pass the host's private address", options.Address)
	}
	if err := config.CheckOwner(options.ConfigFile); err != nil {
		return JoinResult{}, err
	}
	if err := diskio.CreateDirectory(filepath.Dir(options.ConfigFile)); err != nil {
		return JoinResult{}, err
	}
	lock, err := diskio.LockFile(options.ConfigFile + ".lock")
	if err != nil {
		return JoinResult{}, fmt.Errorf("another join is in progress: %w", err)
	}
	defer lock.Close()
	settings, isRejoin, err := loadOrCreateSettings(invitation.Operator, options)
	if err != nil {
		return JoinResult{}, err
	}
	if err := options.applyDownloadBudget(&settings); err != nil {
		return JoinResult{}, err
	}
	resolved, err := settings.ResolvePaths(options.ConfigFile)
	if err != nil {
		return JoinResult{}, err
	}
	// The draft outlives a lost answer, so that a repeat presents the same key.
	draftFile := getDraftKeyFile(resolved, invitation)
	member, err := config.ReadMemberKey(draftFile)
	if errors.Is(err, fs.ErrNotExist) {
		member, err = CreateKey(draftFile)
	}
	if err != nil {
		return JoinResult{}, err
	}
	if err := options.applySettings(resolved, isRejoin); err != nil {
		return JoinResult{}, err
	}
	udpFault, err := options.testUDP(ctx, invitation, member)
	if err != nil {
		return JoinResult{}, err
	}
	response, keyFile, err := options.redeemInvitation(ctx, invitation, member, resolved)
	if err != nil {
		return JoinResult{}, err
	}
	result := JoinResult{JoinResponse: response, IsRejoin: isRejoin, UDPFault: udpFault}
	if err := options.addOutboundRole(ctx, invitation, keyFile, &result); err != nil {
		return JoinResult{}, err
	}
	settings.JoinAddress, settings.JoinMinSerial = invitation.Address, invitation.MinSerial
	settings.JoinRelay, settings.PortMappingGateway = string(RelayNo), netip.Addr{}
	if response.RelayAddress.IsValid() {
		settings.JoinRelay, settings.JoinPort = string(RelayYes), response.RelayAddress.Port()
		settings.ListenAddress, settings.PortMappingGateway = options.listenAddress, options.gateway
	} else if result.IsOutboundRelay {
		settings.JoinRelay = string(RelayOutbound)
	}
	if measured := result.UploadMbitsPerSecond; measured > 0 && !isRejoin {
		settings.UploadMbitsPerSecond = getUsableUpload(measured)
	}
	if err := SaveSettings(options.ConfigFile, settings); err != nil {
		return JoinResult{}, err
	}
	_ = os.Remove(options.gatewayFile)
	if options.Relay == RelayNo && settings.DownloadMbitsPerSecond != 0 {
		result.NonRelayReason = "it has a download budget"
	} else if options.isRelayDefault && options.Relay == RelayNo && keyFile != GetPendingKeyFile(resolved) {
		result.NonRelayReason = enrollment.KeptRoleReason
	}
	if keyFile == GetPendingKeyFile(resolved) {
		return result, os.Remove(draftFile)
	}
	return result, replacePendingKey(resolved, keyFile)
}

// applyDownloadBudget checks the budget before the invitation is used, and keeps a desk with one from relaying.
func (options *JoinOptions) applyDownloadBudget(settings *config.Node) error {
	if options.DownloadMbitsPerSecond != nil {
		settings.DownloadMbitsPerSecond = *options.DownloadMbitsPerSecond
	}
	if settings.DownloadMbitsPerSecond == 0 {
		return nil
	}
	if options.Relay != RelayYes && options.Relay != RelayOutbound {
		options.Relay = RelayNo
	}
	settings.JoinRelay = string(options.Relay)
	return settings.Validate()
}

// applySettings fills the options that the user has not set, and checks the ports.
func (options *JoinOptions) applySettings(settings config.Node, isRejoin bool) error {
	options.isRelayDefault, options.apiPort = options.Relay == RelayDefault, settings.APIAddress.Port()
	options.listenAddress, options.gateway = settings.ListenAddress, settings.PortMappingGateway
	options.gatewayFile, options.mappingOwner = settings.KeyFile+draftInfix+"-gateway", getMappingOwner(settings)
	text, _ := os.ReadFile(options.gatewayFile) // It exists only after an unfinished join.
	if gateway, err := netip.ParseAddr(string(text)); err == nil {
		options.gateway = gateway
	}
	if options.storedListenPort = settings.ListenAddress.Port(); options.ListenPort != 0 {
		options.listenAddress = netip.AddrPortFrom(cmp.Or(settings.ListenAddress.Addr(), netip.IPv4Unspecified()), options.ListenPort)
	}
	if isRejoin {
		options.keepRole(settings)
	}
	options.Port = cmp.Or(options.Port, options.apiPort-1)
	switch {
	case !options.Relay.offersPort():
	case options.Port == options.apiPort:
		return fmt.Errorf("port is %d, which this desk's api_address has; choose another with --port", options.Port)
	case options.ListenPort == options.apiPort:
		return fmt.Errorf("--listen-port is %d, which this desk's api_address has; choose another", options.ListenPort)
	}
	return nil
}

// redeemInvitation presents draft, the key of this invitation's draft file, or else a key with which the
// desk has used the invitation before. It returns the file of the key that the service has recorded.
func (options *JoinOptions) redeemInvitation(
	ctx context.Context, invitation enrollment.Invitation, draft keys.MemberPrivate, settings config.Node,
) (response enrollment.JoinResponse, keyFile string, err error) {
	keyFile = getDraftKeyFile(settings, invitation)
	response, err = options.requestJoin(ctx, invitation, draft)
	var earlierFiles []string
	isUsed := hasRefusalPrefix(err, enrollment.UsedInvitationPrefix)
	if isUsed {
		// The second release had one draft for all invitations. A used invitation accepts only the key that has used it.
		earlierFiles = append(earlierFiles, settings.KeyFile+draftInfix)
	}
	if hasRefusalPrefix(err, "") && !options.Relay.offersPort() || isUsed && !options.isRelayDefault {
		// Until its node has run, a desk may repeat its join with the pending key, and so change its role.
		earlierFiles = append(earlierFiles, GetPendingKeyFile(settings))
	}
	for _, earlierFile := range earlierFiles {
		repeated, repeatErr := options.repeatJoin(ctx, invitation, earlierFile)
		isOtherKey := errors.Is(repeatErr, fs.ErrNotExist) || hasRefusalPrefix(repeatErr, "") && !hasRefusalPrefix(repeatErr, enrollment.RelayRefusalPrefix)
		if !isOtherKey {
			response, keyFile, err = repeated, earlierFile, repeatErr
			break
		}
	}
	if hasRefusalPrefix(err, enrollment.RelayRefusalPrefix) {
		err = options.explainRelayError(err)
	}
	return response, keyFile, err
}

func hasRefusalPrefix(err error, prefix string) bool {
	refusal, isRefused := errors.AsType[*enrollment.Refusal](err)
	return isRefused && strings.HasPrefix(refusal.Reason, prefix)
}

// explainRelayError adds the settings that may have caused err.
func (options *JoinOptions) explainRelayError(err error) error {
	if address := options.listenAddress; address.IsValid() && address.Port() != options.Port {
		err = fmt.Errorf("%w. listen_address is %s; stop the node, and change it in %s unless a router maps port %d to it",
			err, address, options.ConfigFile, options.Port)
	}
	if options.isRelayDefault {
		err = fmt.Errorf("%w. This desk has been a relay; to stop relaying, join with --relay no", err)
	}
	return err
}

// keepRole fills the options that the user has not set from the desk's last join, or else from its roster entry.
func (options *JoinOptions) keepRole(settings config.Node) {
	listed, _ := findListedMember(settings, mapStoredRosters(settings))
	listedMode := RelayNo
	if listed.IsListening() {
		listedMode = RelayYes
	} else if listed.CanRelay() {
		listedMode = RelayOutbound
	}
	options.Relay = cmp.Or(options.Relay, RelayMode(settings.JoinRelay), listedMode)
	options.listedPort = listed.Address.Port()
	options.Port = cmp.Or(options.Port, settings.JoinPort, options.listedPort)
	if ip := listed.Address.Addr(); listed.IsListening() && !options.Address.IsValid() && transport.IsLocalIP(ip) {
		options.Address = ip
	}
}

// findListedMember returns the entry of the desk's present key in the newest of rosters in which
// that is active, and that roster's serial. It returns zero values if there is none.
func findListedMember(settings config.Node, rosters []*roster.Roster) (listed roster.Member, serial uint64) {
	member, err := config.ReadMemberKey(settings.KeyFile)
	if err != nil {
		return listed, 0
	}
	for _, candidate := range rosters {
		index, isMember := candidate.FindMember(member.Public().Identity)
		if isMember && candidate.IsActive(index) && candidate.Serial >= serial {
			listed, serial = candidate.Member(index), candidate.Serial
		}
	}
	return listed, serial
}

func (options *JoinOptions) repeatJoin(ctx context.Context, invitation enrollment.Invitation, keyFile string) (enrollment.JoinResponse, error) {
	member, err := config.ReadMemberKey(keyFile)
	if err != nil {
		return enrollment.JoinResponse{}, err
	}
	return options.requestJoin(ctx, invitation, member)
}

func loadOrCreateSettings(
	operator keys.OperatorPublic,
	options JoinOptions,
) (settings config.Node, exists bool, err error) {
	if options.Port == math.MaxUint16 {
		return settings, false, fmt.Errorf(
			"port is %d; expected a lower one, because the API takes the next",
			options.Port,
		)
	}
	switch settings, err = config.Read(options.ConfigFile); {
	case err == nil && settings.OperatorKey != operator:
		return settings, true, fmt.Errorf(
			"%s belongs to another network; choose a new directory with --config",
			options.ConfigFile,
		)
	case !errors.Is(err, fs.ErrNotExist):
		return settings, true, err
	}
	settings = NewSettings(operator, cmp.Or(options.Port, DefaultPort)+1)
	listener, err := net.Listen("tcp", settings.APIAddress.String())
	if err != nil {
		return settings, false, fmt.Errorf(
			"the API cannot use its port; choose another pair of ports with --port: %w",
			err,
		)
	}
	return settings, false, listener.Close()
}
