package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"math"
	"net/rpc"
	"os"
	"slices"
	"sync"

	"github.com/libp2p/go-libp2p"
	pubsub "github.com/libp2p/go-libp2p-pubsub"
	pb "github.com/libp2p/go-libp2p-pubsub/pb"
	"github.com/libp2p/go-libp2p/core/connmgr"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	libp2ptls "github.com/libp2p/go-libp2p/p2p/security/tls"
	"github.com/libp2p/go-libp2p/p2p/transport/tcp"
)

const (
	topicName = "t"
	// queueSize replaces the defaults of 32, which drop messages in a burst.
	queueSize = 4096
	// contentIDSize trades the size of control messages against collision resistance.
	contentIDSize = 20
)

// computeContentID returns the message ID of payload.
func computeContentID(payload []byte) string {
	digest := sha256.Sum256(payload)
	return string(digest[:contentIDSize])
}

type nodeCommand struct {
	IDontWant bool `name:"idontwant" help:"Send IDONTWANT for messages of every size."`
}

// Run serves the methods of Node until standard input is closed.
func (command *nodeCommand) Run(ctx context.Context) error {
	// This host has no relay, NAT mapping, discovery or metrics, and no resource
	// accounting or connection trimming, which would only cost CPU.
	libp2pHost, err := libp2p.New(
		libp2p.ListenAddrStrings("/ip4/127.0.0.1/tcp/0"),
		libp2p.Transport(tcp.NewTCPTransport, tcp.DisableReuseport()),
		libp2p.Security(libp2ptls.ID, libp2ptls.New),
		libp2p.ResourceManager(&network.NullResourceManager{}),
		libp2p.ConnectionManager(connmgr.NullConnMgr{}),
		libp2p.DisableRelay(), libp2p.DisableMetrics(), libp2p.DisableIdentifyAddressDiscovery(), libp2p.Ping(false),
	)
	if err != nil {
		return err
	}
	defer libp2pHost.Close()
	topic, err := command.joinTopic(ctx, libp2pHost)
	if err != nil {
		return err
	}
	subscription, err := topic.Subscribe(pubsub.WithBufferSize(queueSize))
	if err != nil {
		return err
	}
	node := &Node{ctx: ctx, host: libp2pHost, topic: topic}
	go node.recordDeliveries(subscription)
	server := rpc.NewServer()
	if err := server.Register(node); err != nil {
		return err
	}
	server.ServeConn(pipePair{os.Stdin, os.Stdout})
	return nil
}

func (command *nodeCommand) joinTopic(ctx context.Context, libp2pHost host.Host) (*pubsub.Topic, error) {
	parameters := pubsub.DefaultGossipSubParams()
	parameters.IDontWantMessageThreshold = math.MaxInt
	if command.IDontWant {
		parameters.IDontWantMessageThreshold = 0
	}
	router, err := pubsub.NewGossipSub(ctx, libp2pHost,
		pubsub.WithGossipSubParams(parameters),
		pubsub.WithMessageSignaturePolicy(pubsub.StrictNoSign), pubsub.WithNoAuthor(),
		pubsub.WithMessageIdFn(func(message *pb.Message) string { return computeContentID(message.GetData()) }),
		pubsub.WithFloodPublish(false),
		pubsub.WithPeerOutboundQueueSize(queueSize), pubsub.WithValidateQueueSize(queueSize),
	)
	if err != nil {
		return nil, err
	}
	return router.Join(topicName)
}

// pipePair joins two pipes into the connection that net/rpc needs.
type pipePair struct {
	io.ReadCloser
	io.WriteCloser
}

func (pipes pipePair) Close() error {
	return errors.Join(pipes.WriteCloser.Close(), pipes.ReadCloser.Close())
}

// Node is the net/rpc service of one GossipSub process.
type Node struct {
	ctx   context.Context
	host  host.Host
	topic *pubsub.Topic

	mutex sync.Mutex
	// deliveredIDs were computed by this node from the bytes that it delivered, so
	// checking them checks the payloads at no further cost to the node.
	deliveredIDs []string
}

// Empty is the argument or reply of a method that has none.
type Empty struct{}

// Counters are a node's totals since its start.
type Counters struct {
	DeliveryCount int
	Traffic       Traffic
}

func (node *Node) recordDeliveries(subscription *pubsub.Subscription) {
	for {
		message, err := subscription.Next(node.ctx)
		if err != nil {
			return
		}
		node.mutex.Lock()
		node.deliveredIDs = append(node.deliveredIDs, message.ID)
		node.mutex.Unlock()
	}
}

// GetAddress returns the multiaddress that Connect takes.
func (node *Node) GetAddress(_ Empty, address *string) error {
	*address = node.host.Addrs()[0].String() + "/p2p/" + node.host.ID().String()
	return nil
}

// Connect dials another node.
func (node *Node) Connect(address string, _ *Empty) error {
	target, err := peer.AddrInfoFromString(address)
	if err != nil {
		return err
	}
	return node.host.Connect(node.ctx, *target)
}

// Publish broadcasts payload.
func (node *Node) Publish(payload []byte, _ *Empty) error {
	return node.topic.Publish(node.ctx, payload)
}

// GetCounters returns the current totals.
func (node *Node) GetCounters(_ Empty, counters *Counters) (err error) {
	node.mutex.Lock()
	counters.DeliveryCount = len(node.deliveredIDs)
	node.mutex.Unlock()
	counters.Traffic, err = readTraffic()
	return err
}

// ListDeliveries returns the content ID of every delivery so far.
func (node *Node) ListDeliveries(_ Empty, ids *[]string) error {
	node.mutex.Lock()
	defer node.mutex.Unlock()
	*ids = slices.Clone(node.deliveredIDs)
	return nil
}
