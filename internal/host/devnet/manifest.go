package devnet

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// ManifestFileName is the file in a network's directory that tells scripts that
// all nodes are ready, and how to reach them.
const ManifestFileName = "devnet.json"

// Manifest is the content of ManifestFileName.
type Manifest struct {
	Nodes []ManifestNode `json:"nodes"`
}

// ManifestNode describes one running node. Its paths are absolute.
type ManifestNode struct {
	Index       int    `json:"index"`
	PID         int    `json:"pid"`
	ConfigFile  string `json:"config"`
	DataDir     string `json:"data_dir"`
	APIURL      string `json:"api_url"`
	APIToken    string `json:"api_token"`
	PeerAddress string `json:"peer_address"`
	LogFile     string `json:"log"`
	IsDirectory bool   `json:"is_directory"`
}

// GetManifestPath returns the path of the network's manifest.
func (network *Network) GetManifestPath() string {
	return filepath.Join(network.Directory, ManifestFileName)
}

// RemoveManifest removes the manifest of an earlier run, if there is one.
func (network *Network) RemoveManifest() error {
	if err := os.Remove(network.GetManifestPath()); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// WriteManifest atomically writes the manifest. Every node must have been started.
func (cluster *Cluster) WriteManifest() error {
	var manifest Manifest
	for index, node := range cluster.Nodes {
		manifest.Nodes = append(manifest.Nodes, ManifestNode{
			Index: index, PID: cluster.getProcess(index).command.Process.Pid,
			ConfigFile: node.ConfigFile, DataDir: node.Config.DataDir,
			APIURL: node.Config.APIURL(), APIToken: node.Config.APIToken,
			PeerAddress: cluster.GetPeerAddress(index).String(), LogFile: node.LogFile, IsDirectory: node.IsDirectory,
		})
	}
	encoded, err := json.MarshalIndent(manifest, "", "  ")
	if err != nil {
		return err
	}
	return replaceFile(cluster.GetManifestPath(), append(encoded, '\n'))
}
