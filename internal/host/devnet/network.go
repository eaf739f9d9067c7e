// Package devnet runs a network of node processes on one host.
//
// Generate and Open give a Network: a directory of keys, configurations and a
// signed roster, with its ports reserved. A Cluster runs that network's processes.
package devnet

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"sync"

	"treecast/client"
	"treecast/internal/admin/appointment"
	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
	"treecast/internal/host/config"
	"treecast/internal/host/rsatoken"
)

// Limits on Spec.NodeCount.
const (
	MinNodeCount = roster.MinRelayCount
	MaxNodeCount = 10_000
)

// Names within a network's directory, and within a node's directory nodes/INDEX.
const (
	rosterFileName      = "roster.bin"
	operatorKeyFileName = "operator.key"
	configFileName      = "node.toml"
	keyFileName         = "node.key"
	logFileName         = "node.log"
	dataDirName         = "data"
)

// loopbackMbitsPerSecond effectively turns off upload pacing.
const loopbackMbitsPerSecond = 10_000

// Spec describes a network to generate.
type Spec struct {
	NodeCount int
	// IdleMemberCount further members neither relay nor run. They give a few processes the rules of a large network, which Open cannot resume.
	IdleMemberCount int
	// BasePort is the first of 2*NodeCount ports: node i has BasePort+2i for peers
	// and BasePort+2i+1 for its API. If it is 0, Generate finds free ports.
	BasePort int
	// Directories are the members of the first epoch. If it is nil, ChooseDirectories selects DirectoryCount.
	Directories    []roster.Index
	DirectoryCount int
	// NeedsConsent leaves out the parameter not_anonymous, as the first roster of an operator does.
	NeedsConsent bool
	// EditRoster, if not nil, may change the default parameters and each member's
	// address, domain and relay flag before the roster is signed.
	EditRoster func(*roster.Parameters, []roster.Member)
	// EditConfig, if not nil, may change a node's configuration before it is saved. The longest
	// retention then bounds history_s and history_mib.
	EditConfig func(index int, node *config.Node)
}

// Network is a generated directory. It reserves its ports until Close.
type Network struct {
	// Directory is absolute.
	Directory string
	Roster    *roster.Roster
	// Nodes is in roster order.
	Nodes []Node
	// Directories are those of the latest epoch at Open or Generate. A network of an earlier release has none.
	Directories []roster.Index

	ports            *reservation
	appointmentMutex sync.Mutex
}

// Node locates one member's files and API.
type Node struct {
	Index      int
	ConfigFile string
	LogFile    string
	Config     config.Node
	Client     *client.Client
	// IsDirectory: the node is in Network.Directories.
	IsDirectory bool
}

// Exists reports whether directory holds a completely generated network.
func Exists(directory string) bool {
	_, err := os.Stat(filepath.Join(directory, rosterFileName))
	return !errors.Is(err, fs.ErrNotExist)
}

// Generate creates a network in directory. By default every member is a relay
// in its own failure domain.
func Generate(directory string, spec Spec) (*Network, error) {
	if err := checkNodeCount(spec.NodeCount); err != nil {
		return nil, err
	}
	if _, err := os.Stat(filepath.Join(getNodeDirectory(directory, 0), dataDirName, "inbox")); err == nil || Exists(directory) {
		return nil, fmt.Errorf("%s already holds a roster or node data; a new network needs another directory", directory)
	}
	ports, err := reserveRange(spec.BasePort, spec.NodeCount)
	if err != nil {
		return nil, err
	}
	return createNetwork(directory, spec, ports.endpoints, ports, drawRandomSeed)
}

func checkNodeCount(nodeCount int) error {
	if nodeCount < MinNodeCount || nodeCount > MaxNodeCount {
		return fmt.Errorf("node count is %d; expected %d to %d", nodeCount, MinNodeCount, MaxNodeCount)
	}
	return nil
}

// createNetwork releases ports if it fails.
func createNetwork(directory string, spec Spec, endpoints []endpoint, ports *reservation, drawSeed func() [keys.Size]byte) (network *Network, err error) {
	if err = writeNetwork(directory, spec, endpoints, drawSeed); err == nil {
		network, err = loadNetwork(directory, func(index int) bool { return index < spec.NodeCount && endpoints[index].api.IsValid() })
	}
	if err != nil {
		ports.release()
		return nil, err
	}
	network.Nodes, network.ports = network.Nodes[:spec.NodeCount], ports
	return network, nil
}

// Open resumes a generated network. It fails if another process uses its ports.
func Open(directory string) (*Network, error) {
	network, err := loadNetwork(directory, func(int) bool { return true })
	if err != nil {
		return nil, err
	}
	endpoints := make([]endpoint, len(network.Nodes))
	for index, node := range network.Nodes {
		endpoints[index] = endpoint{peer: node.Config.ListenAddress, api: node.Config.APIAddress}
		if !node.Config.ListenAddress.IsValid() {
			endpoints[index].peer = network.GetPeerAddress(index)
		}
	}
	if network.ports, err = reserveWhenFree(endpoints); err != nil {
		return nil, fmt.Errorf("resume %s (is it, or one of its nodes, already running?): %w", directory, err)
	}
	return network, nil
}

// GetPeerAddress returns the TCP and UDP address that the roster lists for a node.
func (network *Network) GetPeerAddress(index int) netip.AddrPort {
	return network.Roster.Member(roster.Index(index)).Address
}

// Close releases the network's ports and API connections.
func (network *Network) Close() {
	for _, node := range network.Nodes {
		if node.Client != nil {
			node.Client.CloseIdleConnections()
		}
	}
	network.ports.release()
}

// writeNetwork writes the roster last, so that its presence marks completion.
func writeNetwork(directory string, spec Spec, endpoints []endpoint, drawSeed func() [keys.Size]byte) error {
	operatorSeed := drawSeed()
	operator := keys.NewOperatorPrivate(operatorSeed)
	if err := checkOperatorKeyIsReplaceable(directory, endpoints, operator.Public()); err != nil {
		return err
	}
	memberSeeds := make([][keys.Size]byte, spec.NodeCount)
	members := make([]roster.Member, spec.NodeCount)
	for index := range members {
		memberSeeds[index] = drawSeed()
		members[index] = roster.Member{
			Address: endpoints[index].peer,
			Domain:  roster.Domain(index),
			IsRelay: true,
			// Node 0 doubles as the operator's node.
			IsDirectory: index == 0,
		}
	}
	derivePublicKeys(memberSeeds, members)
	parameters := roster.NewDefaultParameters(spec.NodeCount)
	if spec.EditRoster != nil {
		spec.EditRoster(&parameters, members)
	}
	if !spec.NeedsConsent {
		parameters.NotAnonymous = 1 // Whoever has the directory or the shared seed has every member's key.
	}
	configs := buildConfigs(spec, endpoints, operator.Public())
	limitHistory(&parameters, configs)
	tokenSeed, header := drawSeed(), roster.Header{Serial: 1, Seed: drawSeed(), Parameters: parameters}
	// The directories are chosen from a roster, and the token key depends on them.
	signed, err := roster.Sign(operator, header, members)
	if err != nil {
		return err
	}
	if spec.Directories == nil {
		if spec.Directories, err = ChooseDirectories(signed, spec.DirectoryCount); err != nil {
			return err
		}
	}
	if header.TokenKey, err = rsatoken.DeriveKey(tokenSeed, members, spec.Directories); err != nil {
		return err
	}
	if signed, err = roster.Sign(operator, header, append(members, drawIdleMembers(spec, drawSeed)...)); err != nil {
		return err
	}
	for index, seed := range memberSeeds {
		if !endpoints[index].api.IsValid() { // It runs on another host.
			continue
		}
		if err := writeNode(getNodeDirectory(directory, index), configs[index], seed); err != nil {
			return err
		}
		if err := writeNameCertificate(directory, operator, signed, index); err != nil {
			return err
		}
	}
	if err := config.WriteOperatorKey(filepath.Join(directory, operatorKeyFileName), operatorSeed); err != nil {
		return err
	}
	if err := writeFirstEpoch(directory, operator, spec.Directories, endpoints, drawSeed); err != nil {
		return err
	}
	return replaceFile(filepath.Join(directory, rosterFileName), signed.Bytes())
}

func drawIdleMembers(spec Spec, drawSeed func() [keys.Size]byte) []roster.Member {
	seeds, members := make([][keys.Size]byte, spec.IdleMemberCount), make([]roster.Member, spec.IdleMemberCount)
	for index := range members {
		seeds[index], members[index].Domain = drawSeed(), roster.Domain(spec.NodeCount+index)
	}
	derivePublicKeys(seeds, members)
	return members
}

// buildConfigs includes the nodes of other hosts, so that all hosts derive the same roster.
func buildConfigs(spec Spec, endpoints []endpoint, operator keys.OperatorPublic) []config.Node {
	configs := make([]config.Node, spec.NodeCount)
	for index := range configs {
		if configs[index] = newNodeConfig(operator, endpoints[index].api); spec.EditConfig != nil {
			spec.EditConfig(index, &configs[index])
		}
	}
	return configs
}

// limitHistory lowers the history to the longest retention in configs, which a relay would otherwise exceed.
func limitHistory(parameters *roster.Parameters, configs []config.Node) {
	var seconds, mebibytes int64 = 1, 1
	for _, settings := range configs {
		seconds, mebibytes = max(seconds, int64(settings.RetentionAge.Seconds())), max(mebibytes, settings.RetentionBytes>>20)
	}
	parameters.HistoryS, parameters.HistoryMiB = uint32(min(int64(parameters.HistoryS), seconds)), uint32(min(int64(parameters.HistoryMiB), mebibytes))
}

// checkOperatorKeyIsReplaceable returns an error if directory holds an operator key that no earlier
// generation has written. That writes its nodes first, and a power loss may have emptied any file.
func checkOperatorKeyIsReplaceable(directory string, endpoints []endpoint, next keys.OperatorPublic) error {
	path := filepath.Join(directory, operatorKeyFileName)
	if info, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) || err == nil && info.Size() == 0 {
		return nil
	}
	if stored, err := config.ReadOperatorKey(path); err == nil {
		first, _ := loadNode(directory, slices.IndexFunc(endpoints, func(endpoint endpoint) bool { return endpoint.api.IsValid() }))
		if stored.Public() == next || stored.Public() == first.Config.OperatorKey {
			return nil
		}
	}
	return fmt.Errorf("%s exists and may be another network's key; a new network needs another directory", path)
}

// derivePublicKeys uses all cores, because 50,000 members take one core 4 s.
func derivePublicKeys(seeds [][keys.Size]byte, members []roster.Member) {
	var group sync.WaitGroup
	workerCount := runtime.GOMAXPROCS(0)
	for first := range workerCount {
		group.Go(func() {
			for index := first; index < len(members); index += workerCount {
				members[index].Keys = keys.NewMemberPrivate(seeds[index]).Public()
			}
		})
	}
	group.Wait()
}

// newNodeConfig uses relative paths, so that the directory can be moved.
func newNodeConfig(operator keys.OperatorPublic, apiAddress netip.AddrPort) config.Node {
	settings := config.NewDefaultNode()
	settings.DataDir, settings.KeyFile, settings.RosterFile = dataDirName, keyFileName, "../../"+rosterFileName
	settings.OperatorKey = operator
	settings.APIAddress, settings.APIToken = apiAddress, rand.Text()
	settings.UploadMbitsPerSecond = loopbackMbitsPerSecond
	return settings
}

func writeNode(nodeDirectory string, settings config.Node, seed [keys.Size]byte) error {
	if err := os.MkdirAll(nodeDirectory, 0o700); err != nil {
		return err
	}
	if err := config.WriteMemberKey(filepath.Join(nodeDirectory, keyFileName), seed); err != nil {
		return err
	}
	return config.Save(filepath.Join(nodeDirectory, configFileName), settings)
}

func loadNetwork(directory string, isLocal func(index int) bool) (*Network, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	firstIndex := 0
	for !isLocal(firstIndex) {
		firstIndex++
	}
	first, err := loadNode(directory, firstIndex)
	if err != nil {
		return nil, err
	}
	rosterFile := filepath.Join(directory, rosterFileName)
	encoded, err := os.ReadFile(rosterFile)
	if err != nil {
		return nil, err
	}
	network := &Network{Directory: directory}
	if network.Roster, err = roster.Parse(encoded, first.Config.OperatorKey); err != nil {
		return nil, fmt.Errorf("%s: %w", rosterFile, err)
	}
	network.Nodes = make([]Node, network.Roster.MemberCount())
	for index := range network.Nodes {
		if !isLocal(index) {
			continue
		}
		if network.Nodes[index], err = loadNode(directory, index); err != nil {
			return nil, err
		}
	}
	recorded, err := appointment.Record(directory).Read(first.Config.OperatorKey)
	if err != nil {
		return nil, err
	}
	network.SetDirectories(appointment.ListMembers(recorded))
	return network, nil
}

func loadNode(directory string, index int) (Node, error) {
	nodeDirectory := getNodeDirectory(directory, index)
	configFile := filepath.Join(nodeDirectory, configFileName)
	settings, err := config.Load(configFile)
	if err != nil {
		return Node{}, err
	}
	return Node{
		Index: index, ConfigFile: configFile, LogFile: filepath.Join(nodeDirectory, logFileName),
		Config: settings, Client: client.New(settings.APIURL(), settings.APIToken),
	}, nil
}

func getNodeDirectory(directory string, index int) string {
	return filepath.Join(directory, "nodes", strconv.Itoa(index))
}

func drawRandomSeed() (seed [keys.Size]byte) {
	rand.Read(seed[:])
	return seed
}

// replaceFile writes path so that no reader sees partial content.
func replaceFile(path string, content []byte) error {
	temporaryPath := path + ".tmp"
	if err := os.WriteFile(temporaryPath, content, 0o600); err != nil {
		return err
	}
	return os.Rename(temporaryPath, path)
}
