package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/libp2p/go-libp2p/core/host"
	mocknet "github.com/libp2p/go-libp2p/p2p/net/mock"
	"golang.org/x/sync/errgroup"

	"treecast/internal/host/wait"
)

// The load of a reach check is light, because all nodes share one process.
const (
	reachRate        = 2
	reachDuration    = 15 * time.Second
	reachPayloadSize = 32
)

// maxTimerLag is how late this process's timers may fire before a missed delivery says nothing about the settings.
const maxTimerLag = 3 * time.Second

type reachCommand struct {
	Settings string `arg:"" optional:"" help:"Such as 'd=2 dlo=1 dhi=3' (default: the search's result)."`
	Nodes    int    `default:"5000" help:"The number of nodes."`
	Seed     uint64 `help:"Selects the connections."`
	faultFlags
}

// Run implements the command.
func (command *reachCommand) Run(ctx context.Context) error {
	settings, err := parseSettings(cmp.Or(command.Settings, tunedSettings))
	if err != nil {
		return err
	}
	reached, err := measureReach(ctx, command.Nodes, command.faultFlags, settings, command.Seed)
	if err != nil {
		return err
	}
	fmt.Printf("Among %d nodes: %v: %v\n", command.Nodes, reached, settings)
	if !reached.isSufficient() {
		return fmt.Errorf("a message reached fewer than %d%% of the honest online nodes within %v", requiredReachPercent, deliveryTimeout)
	}
	return nil
}

func (reach reach) isSufficient() bool { return reach.worstMessagePercent >= requiredReachPercent }

func (reach reach) String() string {
	return fmt.Sprintf("reach %.2f%%, worst message %.2f%%, p50 %.1f s, maximum %.1f s",
		reach.meanPercent, reach.worstMessagePercent, reach.getLatency(50).Seconds(), reach.getLatency(100).Seconds())
}

// measureReach runs the library's routers in this process, on in-memory connections without delay.
func measureReach(parent context.Context, nodeCount int, faults faultFlags, settings Settings, seed uint64) (reach, error) {
	load, err := loadFlags{nodeCount, reachRate, reachPayloadSize, faults}.buildLoad(0, reachDuration)
	if err != nil {
		return reach{}, err
	}
	network := mocknet.New()
	defer network.Close()
	ctx, cancel := context.WithCancel(parent)
	defer cancel()
	hosts, subscribers := make([]host.Host, nodeCount), make([]*subscriber, nodeCount)
	for index := range hosts {
		if hosts[index], err = network.GenPeer(); err != nil {
			return reach{}, err
		}
		if subscribers[index], err = joinTopic(ctx, hosts[index], JoinRequest{settings, index, load}); err != nil {
			return reach{}, err
		}
	}
	edges := sampleEdges(nodeCount, settings.DialCount, seed)
	if err := connectHosts(ctx, network, hosts, edges); err != nil {
		return reach{}, err
	}
	if err := errors.Join(waitForSubscriptions(ctx, subscribers, edges), wait.Sleep(ctx, settings.computeSettlingTime())); err != nil {
		return reach{}, err
	}
	if err := disconnectHosts(network, hosts[load.CountOnlineNodes():]); err != nil {
		return reach{}, err
	}
	load.Start = time.Now()
	var isSaturated atomic.Bool
	go detectSaturation(ctx, &isSaturated)
	var publishers errgroup.Group
	for _, honest := range subscribers[:load.CountHonestNodes()] {
		publishers.Go(func() error { return honest.publishShare(ctx, load.Start) })
	}
	// A connection that the in-memory network has lost must not count against the settings.
	if err := errors.Join(publishers.Wait(), waitForSubscriptions(ctx, subscribers[:load.CountOnlineNodes()], edges)); err != nil {
		return reach{}, err
	}
	reached, err := drainAndCheck(ctx, load, func(index int) ([]Delivery, error) { return subscribers[index].listDeliveries(), nil })
	if err == nil && !reached.isSufficient() && isSaturated.Load() {
		err = fmt.Errorf("timers fired over %v late among %d nodes; use fewer nodes or more cores", maxTimerLag, nodeCount)
	}
	return reached, err
}

func detectSaturation(ctx context.Context, isSaturated *atomic.Bool) {
	for wakeTime := time.Now(); sleepUntil(ctx, wakeTime) == nil; wakeTime = wakeTime.Add(drainPollInterval) {
		if time.Since(wakeTime) > maxTimerLag {
			isSaturated.Store(true)
		}
	}
}

func connectHosts(ctx context.Context, network mocknet.Mocknet, hosts []host.Host, edges [][2]int) error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, edge := range edges {
		group.Go(func() error {
			dialer, listener := hosts[edge[0]], hosts[edge[1]]
			_, err := network.LinkPeers(dialer.ID(), listener.ID())
			return errors.Join(err, dialer.Connect(ctx, *host.InfoFromHost(listener)))
		})
	}
	return group.Wait()
}

// waitForSubscriptions returns when each of subscribers knows that all its neighbors among them subscribe.
func waitForSubscriptions(parent context.Context, subscribers []*subscriber, edges [][2]int) error {
	degrees := make([]int, len(subscribers))
	for _, edge := range edges {
		if max(edge[0], edge[1]) < len(subscribers) {
			degrees[edge[0]]++
			degrees[edge[1]]++
		}
	}
	ctx, cancel := context.WithTimeout(parent, callTimeout)
	defer cancel()
	for index, joined := range subscribers {
		for len(joined.topic.ListPeers()) < degrees[index] {
			if err := wait.Sleep(ctx, drainPollInterval); err != nil {
				return fmt.Errorf("node %d has %d subscribed neighbors; expected %d: %w", index, len(joined.topic.ListPeers()), degrees[index], err)
			}
		}
	}
	return nil
}

func disconnectHosts(network mocknet.Mocknet, hosts []host.Host) (err error) {
	for _, offline := range hosts {
		for _, neighbor := range offline.Network().Peers() {
			err = errors.Join(err, network.UnlinkPeers(offline.ID(), neighbor), network.DisconnectPeers(offline.ID(), neighbor), network.DisconnectPeers(neighbor, offline.ID()))
		}
	}
	return err
}
