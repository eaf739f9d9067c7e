// Package config reads and writes a node's configuration file and key files.
package config

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net/netip"
	"strings"
	"time"

	"treecast/internal/format/keys"
)

// Defaults of the optional settings.
const (
	DefaultRetentionAge         = 24 * time.Hour
	DefaultRetentionBytes       = 4 << 30
	DefaultUploadMbitsPerSecond = 20
)

// Limits on the settings.
const (
	MinAPITokenSize         = 16
	MinRetentionAge         = time.Second
	MinRetentionBytes       = 1 << 20
	MinUploadMbitsPerSecond = 0.1
	// MinDownloadMbitsPerSecond is that of a network without tips. The node checks its own network's minimum.
	MinDownloadMbitsPerSecond = 0.23
	maxDownloadMbitsPerSecond = 100_000
)

// Node holds the settings of one node. Settings that all members share are in
// the roster.
type Node struct {
	// DataDir holds the inbox log and the outbox. A node that loses it catches up
	// from its neighbors, but loses its pending broadcasts and its channels.
	DataDir string
	// KeyFile holds the member's secret seed; see ReadMemberKey. Keep it outside
	// DataDir, so that the membership survives the loss of that disk.
	KeyFile string
	// RosterFile is the operator-signed list of members.
	RosterFile string
	// OperatorKey must have signed RosterFile. It is configured separately so that
	// whoever supplies the roster file cannot substitute another network.
	OperatorKey keys.OperatorPublic
	// JoinAddress is the operator's join service, which a node contacts only to get a
	// key listed, or a roster that gossip cannot bring. It refuses a signing key that ends below JoinMinSerial.
	JoinAddress   string
	JoinMinSerial uint64
	// JoinRelay, "yes", "outbound" or "no", and JoinPort record the last join as the defaults of the next.
	// Their zero values mean unknown.
	JoinRelay string
	JoinPort  uint16
	// ListenAddress is the TCP and UDP address for peers. The zero value selects
	// the member's roster port, on its roster IP if that is loopback and otherwise
	// on all interfaces. Set it when a NAT maps the roster address to another port.
	ListenAddress netip.AddrPort
	// PortMappingGateway, if valid, is the router that the node asks to forward JoinPort to it.
	PortMappingGateway netip.Addr
	// APIAddress is the address of the HTTP API. It must be loopback, because the
	// API is not encrypted and a submission on the wire would name its sender.
	APIAddress netip.AddrPort
	// APIToken authorizes API requests. It keeps other users of the host, and web
	// pages in a local browser, from sending or reading.
	APIToken string
	// HTTPS is the listener for paired devices.
	HTTPS HTTPS
	// RemoteURL replaces APIAddress in the settings of a command whose file is a Remote. No node has it.
	RemoteURL string
	// RetentionAge and RetentionBytes bound the inbox log; the first one reached
	// applies. A longer log lets readers and neighbors be away for longer, and
	// needs broadcast rate * payload size of disk: 2.7 GiB per hour at 200/s of 4 KiB.
	RetentionAge   time.Duration
	RetentionBytes int64
	// KeptBytes is the quota of the watches' matches that retention has removed, and of backfill. 0 selects kept.DefaultQuota.
	KeptBytes int64
	// UploadMbitsPerSecond is the uplink capacity that the node may use. Above the
	// real capacity, cells queue behind gossip in the network and miss their slot;
	// below it, the node serves its neighbors more slowly than it could.
	UploadMbitsPerSecond float64
	// DownloadMbitsPerSecond is the download budget, beyond which a desk skips tips. It is 0, for no
	// limit, because a skipped tip is lost to the desk; set it on a slow link (journal/download-budget.md).
	DownloadMbitsPerSecond float64
	// BackfillMonthlyBytes bounds what backfill and searches of the archive download in a calendar month. It is 0, for no limit, because
	// the tips beyond it expire unread; set it on a metered link. Under 3 MB, the node fetches nothing (journal/archive.md).
	BackfillMonthlyBytes int64
	// LogLevel is the lowest level that is logged. No level records a submission.
	LogLevel slog.Level
	// ShowsCanaries makes the API return the operator's test broadcasts.
	ShowsCanaries bool
}

// NewDefaultNode returns a Node in which only the optional settings are set.
func NewDefaultNode() Node {
	return Node{
		RetentionAge:         DefaultRetentionAge,
		RetentionBytes:       DefaultRetentionBytes,
		UploadMbitsPerSecond: DefaultUploadMbitsPerSecond,
		LogLevel:             slog.LevelInfo,
	}
}

// APIURL returns the base URL of the node's HTTP API.
func (node Node) APIURL() string { return cmp.Or(node.RemoteURL, "http://"+node.APIAddress.String()) }

// Validate checks that every required setting is present and within its limits.
// Errors name the keys of the configuration file.
func (node Node) Validate() error {
	for _, required := range []struct {
		key   string
		isSet bool
	}{
		{"data_dir", node.DataDir != ""},
		{"key_file", node.KeyFile != ""},
		{"roster_file", node.RosterFile != ""},
		{"operator_key", node.OperatorKey != keys.OperatorPublic{}},
		{"api_address", node.APIAddress.IsValid()},
		{"api_token", node.APIToken != ""},
	} {
		if !required.isSet {
			return fmt.Errorf("required key %s is missing or empty", required.key)
		}
	}
	if err := node.HTTPS.validate(); err != nil {
		return err
	}
	isOutsideVisibleASCII := func(character rune) bool { return character <= ' ' || character > '~' }
	switch {
	case !node.APIAddress.Addr().IsLoopback():
		return fmt.Errorf("api_address is %s; expected a loopback address such as 127.0.0.1:%d, because the API is not encrypted; other computers use https_address",
			node.APIAddress, node.APIAddress.Port())
	case node.APIAddress.Port() == 0:
		return errors.New("api_address has port 0; clients need a fixed port")
	case len(node.APIToken) < MinAPITokenSize || strings.ContainsFunc(node.APIToken, isOutsideVisibleASCII):
		return fmt.Errorf("api_token must be at least %d visible ASCII characters, without spaces", MinAPITokenSize)
	case node.JoinRelay != "" && node.JoinRelay != "yes" && node.JoinRelay != "outbound" && node.JoinRelay != "no":
		return fmt.Errorf(`join_relay is %q; expected "yes", "outbound" or "no"`, node.JoinRelay)
	case node.PortMappingGateway.IsValid() && (!node.PortMappingGateway.Is4() || !node.PortMappingGateway.IsPrivate() || node.JoinPort == 0):
		return fmt.Errorf("port_mapping_gateway is %s and join_port is %d; expected a private IPv4 address and the relay's port",
			node.PortMappingGateway, node.JoinPort)
	case node.RetentionAge < MinRetentionAge:
		return fmt.Errorf("retention_age is %s; expected at least %s", node.RetentionAge, MinRetentionAge)
	case node.RetentionBytes < MinRetentionBytes:
		return fmt.Errorf("retention_size is %d bytes; expected at least %s", node.RetentionBytes, formatSize(MinRetentionBytes))
	case node.KeptBytes != 0 && node.KeptBytes < MinRetentionBytes:
		return fmt.Errorf("kept_size is %d bytes; expected at least %s", node.KeptBytes, formatSize(MinRetentionBytes))
	case !(node.UploadMbitsPerSecond >= MinUploadMbitsPerSecond) || math.IsInf(node.UploadMbitsPerSecond, 0):
		return fmt.Errorf("upload_mbit_s is %v; expected a finite number of at least %v", node.UploadMbitsPerSecond, MinUploadMbitsPerSecond)
	case node.DownloadMbitsPerSecond == 0:
	case !(node.DownloadMbitsPerSecond >= MinDownloadMbitsPerSecond && node.DownloadMbitsPerSecond <= maxDownloadMbitsPerSecond):
		return fmt.Errorf("download_mbit_s is %v; expected %v to %v, or 0 for no budget", node.DownloadMbitsPerSecond, MinDownloadMbitsPerSecond, maxDownloadMbitsPerSecond)
	case node.JoinRelay == "yes" || node.JoinRelay == "outbound":
		return errors.New("download_mbit_s is set for a relay, which must store every tip; remove it, or join with --relay no")
	}
	return nil
}
