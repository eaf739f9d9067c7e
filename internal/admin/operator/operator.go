// Package operator manages a network: its desks, invitations, parameters and keys,
// and the service that publishes them as rosters.
//
// Commands change only the registry. Serve is the one publisher: it signs a new
// roster whenever the registry differs from the last one.
package operator

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"treecast/internal/admin/enrollment"
	"treecast/internal/format/chain"
	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
	"treecast/internal/host/config"
	"treecast/internal/host/desk"
	"treecast/internal/host/diskio"
)

// DefaultPort is the directory node's port for peers.
const DefaultPort = 7410

// The other ports, as offsets from the directory node's.
const (
	joinPortOffset = 1 + iota
	metricsPortOffset
	apiPortOffset
)

// Names within the operator's directory.
const (
	operatorKeyFileName   = "operator.key"
	unusedKeyFileName     = "init.pending"
	registryFileName      = "registry.db"
	revisionFileName      = "registry.revision"
	revisionDraftFileName = revisionFileName + ".draft"
	stampFileName         = "registry.stamp"
	rosterFileName        = "roster.bin"
	serveLockFileName     = "serve.lock"
	nodeConfigFileName    = directoryName + "/node.toml"
	// directoryName is also the directory node's name among the desks.
	directoryName = "directory"
)

// directoryIndex is the directory node's index, because it is the first member.
const directoryIndex roster.Index = 0

// serialsPerSigningKey is the size of the range of serials that one signing key gets.
const serialsPerSigningKey = 1_000_000

// Operator is a network's state directory. It is safe for concurrent use, by several
// processes too.
type Operator struct {
	path string
	// mutex queues this process's transactions, which the file lock would make poll.
	mutex sync.Mutex
	// admissionMutex precedes mutex for the writes that desks cause.
	admissionMutex sync.Mutex
	// checkedFile describes the registry when it was last known to be valid. Its records were read at checkedAt.
	checkedFile fs.FileInfo
	checkedAt   time.Time
	crash       crashRecord
	// signedSerial is the latest serial that this process has used.
	signedSerial atomic.Uint64
	verdicts     verdictCache
	// ownBranch is the head of the last revocations that this process has stored, or nil.
	ownBranch atomic.Pointer[roster.RevocationBranch]
	// omittedTreeRateCount is the result of omitExcessTreeRates at the last attempt to publish.
	omittedTreeRateCount atomic.Int64
	// isIsolated: the service publishes without having reached the network, which may have later rosters.
	isIsolated atomic.Bool
	// unknownSerials, if not nil, is the service's findUnknownSerials for the next roster.
	unknownSerials atomic.Pointer[roster.SerialRange]
	// examinedRevision is the one for which the service has set isIsolated, or 0.
	examinedRevision atomic.Uint64
	// examinedKey is the signing key for which the service has made its checks, while it publishes, and otherwise nil.
	examinedKey atomic.Pointer[roster.Delegation]
	// loadedNetwork is the record that this process has read or committed last, or nil.
	loadedNetwork atomic.Pointer[Network]
	// skippedRoster passes from ImportRoster to Recover. It is among the UnknownSerials of the newest roster, or nil.
	skippedRoster atomic.Pointer[roster.Roster]
	// forkedRoster does the same. It is older than the newest roster, and has a revocation or a member that the registry lacks.
	forkedRoster atomic.Pointer[roster.Roster]
	// followedEpoch is the latest in which the service's node has received checkpoints, or nil.
	followedEpoch atomic.Pointer[chain.Epoch]
}

// New does no I/O.
func New(path string) *Operator { return &Operator{path: path} }

// GetOperatorKeyFile returns where Create writes the operator key.
func (operator *Operator) GetOperatorKeyFile() string { return operator.getPath(operatorKeyFileName) }

// GetRosterFile returns the file of the roster that was published last.
func (operator *Operator) GetRosterFile() string { return operator.getPath(rosterFileName) }

// GetNodeConfigFile returns the configuration file of the directory node.
func (operator *Operator) GetNodeConfigFile() string {
	return operator.getPath(nodeConfigFileName)
}

func (operator *Operator) getPath(name string) string { return filepath.Join(operator.path, name) }

// Addresses are where the operator's host listens.
type Addresses struct {
	// Directory is the directory node's address for peers.
	Directory netip.AddrPort `json:"directory"`
	// Join is the address in invitations. The service listens on the port after the
	// directory node's, which a firewall may map to another.
	Join string `json:"join"`
}

// GetMetricsAddress returns the default address of the metrics.
func (addresses Addresses) GetMetricsAddress() netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), addresses.Directory.Port()+metricsPortOffset)
}

// getJoinListenAddress has all interfaces, unless the whole network is on loopback.
func (addresses Addresses) getJoinListenAddress() netip.AddrPort {
	ip := addresses.Directory.Addr()
	if !ip.IsLoopback() {
		ip = netip.Addr{}
	}
	return netip.AddrPortFrom(ip, addresses.Directory.Port()+joinPortOffset)
}

func (addresses *Addresses) validate() error {
	ip, port := addresses.Directory.Addr(), addresses.Directory.Port()
	if !ip.IsGlobalUnicast() && !ip.IsLoopback() || ip.Zone() != "" || port == 0 || port > math.MaxUint16-apiPortOffset {
		return fmt.Errorf("the address is %s; expected the IP address at which desks reach this host, and a port from 1 to %d", addresses.Directory, math.MaxUint16-apiPortOffset)
	}
	if addresses.Directory = netip.AddrPortFrom(ip.Unmap(), port); addresses.Join == "" {
		addresses.Join = netip.AddrPortFrom(ip.Unmap(), port+joinPortOffset).String()
	}
	return enrollment.CheckServiceAddress(addresses.Join)
}

// Create makes a network whose only member is its directory node. The registry is
// written last, so an interrupted call can be repeated.
func (operator *Operator) Create(addresses Addresses) (Network, error) {
	if err := addresses.validate(); err != nil {
		return Network{}, err
	}
	// A backup of an earlier release is recognized only by its missing lock file.
	if err := operator.checkHoldsNoNetwork(); err != nil {
		return Network{}, err
	}
	if err := diskio.CreateDirectory(filepath.Dir(operator.GetNodeConfigFile())); err != nil {
		return Network{}, err
	}
	lock, err := diskio.LockFile(operator.getPath(serveLockFileName))
	if err != nil {
		return Network{}, fmt.Errorf("%s is in use: %w", operator.path, err)
	}
	defer lock.Close()
	if err := operator.checkHoldsNoNetwork(); err != nil {
		return Network{}, err
	}
	operatorSeed := drawSeed()
	network := Network{Version: registryVersion, Addresses: addresses}
	network.delegate(keys.NewOperatorPrivate(operatorSeed), 0)
	if err := operator.writeOperatorKey(config.FormatOperatorKey(operatorSeed)); err != nil {
		return Network{}, err
	}
	member, err := operator.createDirectoryNode(network)
	if err == nil {
		err = errors.Join(operator.createFirstEpoch(keys.NewOperatorPrivate(operatorSeed)), operator.createDeputy(keys.NewOperatorPrivate(operatorSeed)))
	}
	if err != nil {
		return Network{}, err
	}
	err = operator.createRegistry(network, func(registry *registry) error {
		return registry.activateEntry(&Desk{Name: directoryName}, Entry{Keys: enrollment.MemberKeys(member.Public()), Address: addresses.Directory})
	})
	if err != nil {
		return Network{}, err
	}
	return network, os.Remove(operator.getPath(unusedKeyFileName))
}

// writeOperatorKey first stores the digest of content, which marks the key as unused until the registry exists.
func (operator *Operator) writeOperatorKey(content []byte) error {
	digest := sha256.Sum256(content)
	if err := diskio.WriteFileAtomically(operator.getPath(unusedKeyFileName), digest[:], config.SecretFileMode); err != nil {
		return err
	}
	return diskio.WriteFileAtomically(operator.GetOperatorKeyFile(), content, config.SecretFileMode)
}

func (operator *Operator) checkHoldsNoNetwork() error {
	for _, name := range []string{registryFileName, rosterFileName} {
		if _, err := os.Stat(operator.getPath(name)); !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%s already holds a network; a new one needs another directory", operator.path)
		}
	}
	content, err := os.ReadFile(operator.GetOperatorKeyFile())
	unusedDigest, _ := os.ReadFile(operator.getPath(unusedKeyFileName)) // Without it, no key counts as unused.
	if digest := sha256.Sum256(content); !errors.Is(err, fs.ErrNotExist) && !bytes.Equal(digest[:], unusedDigest) {
		return fmt.Errorf("%s exists, and may be the only key of a network; restore that network's backup, "+
			"or move the file away before you create a new one", operator.GetOperatorKeyFile())
	}
	return nil
}

// checkOwner must precede each write to the directory.
func (operator *Operator) checkOwner() error {
	return config.CheckOwner(operator.getPath(registryFileName))
}

// createDirectoryNode writes the directory node's configuration and a pending key.
func (operator *Operator) createDirectoryNode(network Network) (keys.MemberPrivate, error) {
	settings := desk.NewSettings(network.Operator, network.Addresses.Directory.Port()+apiPortOffset)
	settings.RosterFile, settings.ShowsCanaries = "../"+rosterFileName, true
	if err := desk.SaveSettings(operator.GetNodeConfigFile(), settings); err != nil {
		return keys.MemberPrivate{}, err
	}
	return operator.createDirectoryKey()
}

func (operator *Operator) createDirectoryKey() (keys.MemberPrivate, error) {
	settings, err := config.Load(operator.GetNodeConfigFile())
	if err != nil {
		return keys.MemberPrivate{}, err
	}
	return desk.CreateKey(desk.GetPendingKeyFile(settings))
}

// RotateSigningKey replaces the signing key. The next roster skips past every serial
// that the old key may sign, so nodes that have it refuse the old key for good.
func (operator *Operator) RotateSigningKey(operatorKeyFile string) error {
	return operator.replaceSigningKey(operatorKeyFile, false)
}

// ReplaceStolenSigningKey is RotateSigningKey, but the next roster also replaces rosters that this registry has not seen.
func (operator *Operator) ReplaceStolenSigningKey(operatorKeyFile string) error {
	return operator.replaceSigningKey(operatorKeyFile, true)
}

func (operator *Operator) replaceSigningKey(operatorKeyFile string, isStolen bool) error {
	operatorKey, err := config.ReadOperatorKey(operatorKeyFile)
	if err != nil {
		return err
	}
	rosters, err := operator.listRosters()
	if err != nil {
		return err
	}
	return operator.update(func(registry *registry) error {
		network := &registry.Network
		if operatorKey.Public() != network.Operator {
			return fmt.Errorf("%s holds the operator key of another network", operatorKeyFile)
		}
		generation := max(network.Delegation.MaxSerial, network.Serial)/serialsPerSigningKey + 1
		isRangeAdopted := network.IsRangeShared && network.Serial <= network.Delegation.MaxSerial
		if network.FirstSkippedSerial != 0 && !isRangeAdopted {
			network.HeldGenerations = append(network.HeldGenerations, network.MinSerial/serialsPerSigningKey)
		}
		if network.IsRestored {
			// The number of keys since the backup is unknown, but less than one per second.
			network.FirstSkippedSerial = cmp.Or(network.FirstSkippedSerial, generation*serialsPerSigningKey)
			generation = max(generation, uint64(time.Now().Unix()))
			if len(rosters) > 0 { // This host's clock may be behind the one that dated that roster's key.
				generation = max(generation, rosters[0].Serial/serialsPerSigningKey+1)
			}
		}
		// A rotation between a restoration and Recover is a step after a break-in.
		network.IsRetiredKeyStolen = isStolen || network.IsRestored || network.IsRetiredKeyStolen && network.Serial < network.MinSerial
		if network.Serial >= network.MinSerial {
			network.keepSigningSeed(rosters)
		}
		if network.delegate(operatorKey, generation); isStolen {
			network.Revocations.ReplacedEnd = network.MinSerial
		}
		return nil
	})
}

// delegate draws the signing key of a generation, which starts at 0.
func (network *Network) delegate(operatorKey keys.OperatorPrivate, generation uint64) {
	network.SigningSeed, network.MinSerial = drawSeed(), generation*serialsPerSigningKey
	signer := roster.NewSigner(operatorKey, keys.NewSigningPrivate(network.SigningSeed), network.MinSerial+serialsPerSigningKey-1)
	network.Operator, network.Delegation, network.IsRangeShared = signer.Operator, signer.Delegation, false
}

func (network Network) getSigner() roster.Signer {
	return roster.Signer{Operator: network.Operator, Delegation: network.Delegation, Key: keys.NewSigningPrivate(network.SigningSeed)}
}

func drawSeed() (seed [keys.Size]byte) {
	_, _ = rand.Read(seed[:]) // crypto/rand.Read never fails.
	return seed
}
