package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"strings"

	"treecast/client"
	"treecast/internal/host/config"
)

// ConfigFlag is the flag by which a command finds its node.
type ConfigFlag struct {
	Config string `default:"${config_file}" placeholder:"FILE" env:"TREECAST_CONFIG" help:"The node's configuration file. Default: ~/.treecast/node.toml."`
}

func getDefaultConfigFile() string { return getHomePath(filepath.Join(".treecast", "node.toml")) }

func getDefaultStateDirectory() string { return getHomePath(".treecast-operator") }

// getHomePath falls back on the working directory for a user without a home.
func getHomePath(name string) string {
	home, _ := os.UserHomeDir()
	return filepath.Join(home, name)
}

func (flag ConfigFlag) loadSettings() (config.Node, error) {
	settings, err := config.Load(flag.Config)
	if !errors.Is(err, fs.ErrNotExist) || flag.Config != getDefaultConfigFile() {
		return settings, err
	}
	if _, err := os.Stat(getDefaultStateDirectory()); err == nil {
		return settings, errors.New(`this user is a network's operator and has no desk; see "treecast operator --help", or name a desk's file with --config`)
	}
	return settings, fmt.Errorf(`this user has not joined a network, so %s does not exist; run "treecast join", or name a file with --config`, flag.Config)
}

// The environment variables that replace the configuration's api_token and api_address.
const (
	tokenVariable   = "TREECAST_TOKEN"
	addressVariable = "TREECAST_API_ADDRESS"
)

// loadClientSettings returns at least APIToken and the source of APIURL. With both variables set, it reads no file.
func (flag ConfigFlag) loadClientSettings() (settings config.Node, err error) {
	token, hasToken := os.LookupEnv(tokenVariable)
	address, hasAddress := os.LookupEnv(addressVariable)
	if !hasToken || !hasAddress {
		if remote, remoteErr := config.LoadRemote(flag.Config); remoteErr == nil && !hasAddress {
			settings.RemoteURL, settings.APIToken = remote.DeskURL, remote.Token
		} else if settings, err = flag.loadSettings(); err != nil && hasToken {
			return settings, fmt.Errorf("%s is not set, and the configuration cannot be read: %w", addressVariable, err)
		} else if err != nil {
			return settings, err
		}
	}
	if hasToken {
		if settings.APIToken = strings.TrimSpace(strings.TrimPrefix(token, "\uFEFF")); settings.APIToken == "" {
			return settings, fmt.Errorf("%s is empty; unset it to use the configuration's api_token", tokenVariable)
		}
		if index := strings.IndexFunc(settings.APIToken, func(character rune) bool { return character < ' ' || character > '~' }); index >= 0 {
			return settings, fmt.Errorf("%s has the character %U; expected only ASCII characters", tokenVariable, []rune(settings.APIToken[index:])[0])
		}
	}
	if hasAddress {
		if settings.APIAddress, err = netip.ParseAddrPort(address); err != nil || !settings.APIAddress.Addr().IsLoopback() {
			return settings, fmt.Errorf("%s is %q; expected a loopback address and a port, such as 127.0.0.1:7401", addressVariable, address)
		}
	}
	return settings, nil
}

func (flag ConfigFlag) newClient() (*client.Client, error) {
	settings, err := flag.loadClientSettings()
	if err != nil {
		return nil, err
	}
	return client.New(settings.APIURL(), settings.APIToken), nil
}

// formatFlag returns what another command needs to find the same node.
func (flag ConfigFlag) formatFlag() string {
	if flag.Config == getDefaultConfigFile() {
		return ""
	}
	return fmt.Sprintf(" --config %q", flag.Config)
}
