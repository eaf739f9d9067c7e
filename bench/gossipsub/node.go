package main

import (
	"context"
	"errors"
	"io"
	"net/rpc"
	"os"
	"time"

	"github.com/libp2p/go-libp2p"
	"github.com/libp2p/go-libp2p/core/connmgr"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
)

type nodeCommand struct{}

// Run serves the methods of Node until standard input is closed.
func (*nodeCommand) Run(ctx context.Context) error {
	server := rpc.NewServer()
	if err := server.Register(&Node{ctx: ctx}); err != nil {
		return err
	}
	server.ServeConn(pipePair{os.Stdin, os.Stdout})
	return nil
}

// pipePair joins two pipes into the connection that net/rpc needs.
type pipePair struct {
	io.ReadCloser
	io.WriteCloser
}

func (pipes pipePair) Close() error {
	return errors.Join(pipes.WriteCloser.Close(), pipes.ReadCloser.Close())
}

// Node is the net/rpc service of one GossipSub process. Join must return before any other call.
type Node struct {
	ctx        context.Context
	host       host.Host
	subscriber *subscriber
}

// Empty is the argument or reply of a method that has none.
type Empty struct{}

// Counters are a node's totals since its start.
type Counters struct {
	DeliveryCount int
	Traffic
}

// Join starts the host, and returns the multiaddress that Connect takes.
func (node *Node) Join(request JoinRequest, address *string) (err error) {
	// This host has no relay, NAT mapping, discovery or metrics, and no resource
	// accounting or connection trimming, which would only cost CPU.
	node.host, err = libp2p.New(transports[request.Settings.Transport],
		libp2p.ResourceManager(&network.NullResourceManager{}), libp2p.ConnectionManager(connmgr.NullConnMgr{}),
		libp2p.DisableRelay(), libp2p.DisableMetrics(), libp2p.DisableIdentifyAddressDiscovery(), libp2p.Ping(false),
	)
	if err != nil {
		return err
	}
	*address = node.host.Addrs()[0].String() + "/p2p/" + node.host.ID().String()
	node.subscriber, err = joinTopic(node.ctx, node.host, request)
	return err
}

// Connect dials another node.
func (node *Node) Connect(address string, _ *Empty) error {
	target, err := peer.AddrInfoFromString(address)
	if err != nil {
		return err
	}
	return node.host.Connect(node.ctx, *target)
}

// StartLoad returns at once. A later failure to publish ends the process.
func (node *Node) StartLoad(start time.Time, _ *Empty) error {
	go func() {
		if err := node.subscriber.publishShare(node.ctx, start); err != nil && node.ctx.Err() == nil {
			panic(err)
		}
	}()
	if node.subscriber.Settings.UsesNagle {
		return enableNagle()
	}
	return nil
}

// GetCounters returns the current totals.
func (node *Node) GetCounters(_ Empty, counters *Counters) (err error) {
	counters.DeliveryCount = len(node.subscriber.listDeliveries())
	counters.Traffic, err = readTraffic(node.host.Network().Conns())
	return err
}

// ListDeliveries returns every delivery so far.
func (node *Node) ListDeliveries(_ Empty, deliveries *[]Delivery) error {
	*deliveries = node.subscriber.listDeliveries()
	return nil
}
