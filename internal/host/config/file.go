package config

import (
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"treecast/internal/format/keys"
	"treecast/internal/host/tomlfile"
)

// document is the TOML form of a Node.
type document struct {
	DataDir              string  `toml:"data_dir"`
	KeyFile              string  `toml:"key_file"`
	RosterFile           string  `toml:"roster_file"`
	OperatorKey          string  `toml:"operator_key"`
	JoinAddress          string  `toml:"join_address,omitempty"`
	JoinMinSerial        uint64  `toml:"join_min_serial,omitempty"`
	JoinRelay            string  `toml:"join_relay,omitempty"`
	JoinPort             uint16  `toml:"join_port,omitempty"`
	ListenAddress        string  `toml:"listen_address,omitempty"`
	PortMappingGateway   string  `toml:"port_mapping_gateway,omitempty"`
	APIAddress           string  `toml:"api_address"`
	APIToken             string  `toml:"api_token"`
	HTTPSAddress         string  `toml:"https_address,omitempty"`
	HTTPSURL             string  `toml:"https_url,omitempty"`
	HTTPSCertificateFile string  `toml:"https_certificate_file,omitempty"`
	HTTPSKeyFile         string  `toml:"https_key_file,omitempty"`
	IsHTTPSBehindProxy   bool    `toml:"https_behind_proxy,omitempty"`
	RetentionAge         string  `toml:"retention_age"`
	RetentionSize        string  `toml:"retention_size"`
	KeptSize             string  `toml:"kept_size,omitempty"`
	UploadMbitsPerSecond float64 `toml:"upload_mbit_s"`
	DownloadBudget       float64 `toml:"download_mbit_s,omitempty"`
	BackfillMonthlySize  string  `toml:"backfill_monthly_size,omitempty"`
	LogLevel             string  `toml:"log_level"`
	ShowsCanaries        bool    `toml:"show_canaries"`
}

// Load reads and validates a configuration file. It resolves relative paths
// against the file's directory, and returns them as absolute paths.
func Load(path string) (Node, error) {
	node, err := Read(path)
	if err != nil {
		return Node{}, err
	}
	return node.ResolvePaths(path)
}

// Read is Load with the paths left as they are in the file.
func Read(path string) (Node, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return Node{}, fmt.Errorf("read configuration: %w", err)
	}
	node, err := parseNode(text)
	if err != nil {
		return Node{}, fmt.Errorf("%s: %w", path, err)
	}
	return node, nil
}

// ResolvePaths returns node with absolute paths, given that of its file.
func (node Node) ResolvePaths(path string) (Node, error) {
	directory, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return Node{}, fmt.Errorf("resolve the directory of %s: %w", path, err)
	}
	for _, setting := range []*string{&node.DataDir, &node.KeyFile, &node.RosterFile, &node.HTTPS.CertificateFile, &node.HTTPS.KeyFile} {
		if *setting != "" && !filepath.IsAbs(*setting) {
			*setting = filepath.Join(directory, *setting)
		}
	}
	return node, nil
}

// Save writes a configuration file that only its owner can read, because it
// contains the API token.
func Save(path string, node Node) error {
	text, err := Format(node)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return os.WriteFile(path, text, SecretFileMode)
}

// Format validates node and returns the text of its file.
func Format(node Node) ([]byte, error) {
	if err := node.Validate(); err != nil {
		return nil, err
	}
	return toml.Marshal(newDocument(node))
}

func parseNode(text []byte) (Node, error) {
	decoded := newDocument(NewDefaultNode())
	if err := tomlfile.Decode(text, &decoded); err != nil {
		return Node{}, err
	}
	node, err := decoded.toNode()
	if err != nil {
		return Node{}, err
	}
	return node, node.Validate()
}

func newDocument(node Node) document {
	encoded := document{
		DataDir: node.DataDir, KeyFile: node.KeyFile, RosterFile: node.RosterFile,
		JoinAddress: node.JoinAddress, JoinMinSerial: node.JoinMinSerial, ShowsCanaries: node.ShowsCanaries,
		JoinRelay: node.JoinRelay, JoinPort: node.JoinPort,
		OperatorKey:          hex.EncodeToString(node.OperatorKey[:]),
		APIToken:             node.APIToken,
		RetentionAge:         node.RetentionAge.String(),
		RetentionSize:        formatSize(node.RetentionBytes),
		UploadMbitsPerSecond: node.UploadMbitsPerSecond,
		DownloadBudget:       node.DownloadMbitsPerSecond,
		LogLevel:             strings.ToLower(node.LogLevel.String()),
	}
	if https := node.HTTPS; https.Address.IsValid() {
		encoded.HTTPSAddress, encoded.HTTPSURL, encoded.IsHTTPSBehindProxy = https.Address.String(), https.URL, https.IsBehindProxy
		encoded.HTTPSCertificateFile, encoded.HTTPSKeyFile = https.CertificateFile, https.KeyFile
	}
	if node.BackfillMonthlyBytes != 0 {
		encoded.BackfillMonthlySize = formatSize(node.BackfillMonthlyBytes)
	}
	if node.KeptBytes != 0 {
		encoded.KeptSize = formatSize(node.KeptBytes)
	}
	if node.ListenAddress.IsValid() {
		encoded.ListenAddress = node.ListenAddress.String()
	}
	if node.PortMappingGateway.IsValid() {
		encoded.PortMappingGateway = node.PortMappingGateway.String()
	}
	if node.APIAddress.IsValid() {
		encoded.APIAddress = node.APIAddress.String()
	}
	return encoded
}

func (decoded document) toNode() (Node, error) {
	node := Node{
		DataDir: decoded.DataDir, KeyFile: decoded.KeyFile, RosterFile: decoded.RosterFile,
		JoinAddress: decoded.JoinAddress, JoinMinSerial: decoded.JoinMinSerial, ShowsCanaries: decoded.ShowsCanaries,
		JoinRelay: decoded.JoinRelay, JoinPort: decoded.JoinPort,
		APIToken: decoded.APIToken, UploadMbitsPerSecond: decoded.UploadMbitsPerSecond, DownloadMbitsPerSecond: decoded.DownloadBudget,
		HTTPS: HTTPS{URL: decoded.HTTPSURL, CertificateFile: decoded.HTTPSCertificateFile, KeyFile: decoded.HTTPSKeyFile, IsBehindProxy: decoded.IsHTTPSBehindProxy},
	}
	const addressExample = `an IP address and port such as "127.0.0.1:7400"`
	err := errors.Join(
		parseSetting(&node.OperatorKey, "operator_key", decoded.OperatorKey, parseOperatorKey, "64 hexadecimal digits"),
		parseSetting(&node.ListenAddress, "listen_address", decoded.ListenAddress, parseOptionalAddress, addressExample),
		parseSetting(&node.PortMappingGateway, "port_mapping_gateway", decoded.PortMappingGateway, parseOptionalIP, `an IP address such as "192.168.1.1"`),
		parseSetting(&node.APIAddress, "api_address", decoded.APIAddress, parseOptionalAddress, addressExample),
		parseSetting(&node.HTTPS.Address, "https_address", decoded.HTTPSAddress, parseOptionalAddress, addressExample),
		parseSetting(&node.RetentionAge, "retention_age", decoded.RetentionAge, time.ParseDuration, `a duration such as "24h"`),
		parseSetting(&node.RetentionBytes, "retention_size", decoded.RetentionSize, ParseSize, `a whole number and a unit, such as "4GiB" or "500MB"`),
		parseSetting(&node.KeptBytes, "kept_size", decoded.KeptSize, parseOptionalSize, `a whole number and a unit, such as "128MiB"`),
		parseSetting(&node.BackfillMonthlyBytes, "backfill_monthly_size", decoded.BackfillMonthlySize, parseOptionalSize, `a whole number and a unit, such as "20GB"`),
		parseSetting(&node.LogLevel, "log_level", decoded.LogLevel, parseLogLevel, `"debug", "info", "warn" or "error"`),
	)
	return node, err
}

// parseOptionalSize returns 0 only for an empty text.
func parseOptionalSize(text string) (int64, error) {
	if text == "" {
		return 0, nil
	}
	size, err := ParseSize(text)
	return max(size, 1), err
}

func parseSetting[Value any](setting *Value, key, text string, parse func(string) (Value, error), expected string) error {
	value, err := parse(text)
	if err != nil {
		return fmt.Errorf("%s is %q; expected %s", key, text, expected)
	}
	*setting = value
	return nil
}

func parseOperatorKey(text string) (keys.OperatorPublic, error) { return parseHexKey(text) }

func parseOptionalAddress(text string) (address netip.AddrPort, err error) {
	err = address.UnmarshalText([]byte(text))
	return address, err
}

func parseOptionalIP(text string) (ip netip.Addr, err error) {
	err = ip.UnmarshalText([]byte(text))
	return ip, err
}

func parseLogLevel(text string) (level slog.Level, err error) {
	err = level.UnmarshalText([]byte(text))
	return level, err
}
