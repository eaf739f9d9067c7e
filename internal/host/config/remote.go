package config

import (
	"errors"
	"os"

	"github.com/pelletier/go-toml/v2"

	"treecast/internal/host/tomlfile"
)

// Remote is the configuration file of a computer that runs no node, and is a paired device of another desk.
type Remote struct {
	// DeskURL and Token are the arguments of client.New.
	DeskURL string `toml:"desk_url" comment:"The connection always uses TLS. With http, the token pins the desk's key in place of a certificate."`
	Token   string `toml:"device_token"`
}

// LoadRemote fails for the file of a Node.
func LoadRemote(path string) (remote Remote, err error) {
	text, err := os.ReadFile(path)
	if err == nil {
		err = tomlfile.Decode(text, &remote)
	}
	if err == nil && (remote.DeskURL == "" || remote.Token == "") {
		err = errors.New("desk_url or device_token is missing or empty")
	}
	return remote, err
}

// Format returns the text of the file.
func (remote Remote) Format() []byte {
	text, _ := toml.Marshal(remote) // Strings cannot fail.
	return text
}
