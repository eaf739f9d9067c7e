package main

import (
	"context"
	"crypto/sha256"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	pubsub "github.com/libp2p/go-libp2p-pubsub"
	pb "github.com/libp2p/go-libp2p-pubsub/pb"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/peer"

	"treecast/internal/lab/cost"
)

const (
	topicName = "t"
	// queueSize replaces the defaults of 32, which drop messages in a burst.
	queueSize = 4096
	// corruptNumber marks a Delivery whose payload nobody has published.
	corruptNumber = -1
)

// Delivery is one message that a subscriber has received.
type Delivery struct {
	Number int32
	// LatencyMs counts from the message's release, so it includes the wait for a batch.
	LatencyMs int32
}

// subscriber is the GossipSub application of one node, on a real or an in-memory host.
type subscriber struct {
	JoinRequest
	router *pubsub.PubSub
	topic  *pubsub.Topic

	mutex      sync.Mutex
	deliveries []Delivery
}

// JoinRequest describes one node of a run. The start of its Load is not known yet.
type JoinRequest struct {
	Settings Settings
	Index    int
	Load     cost.Load
}

func buildRouterOptions(settings Settings) []pubsub.Option {
	parameters := settings.buildParameters()
	// The nodes of a real network do not start together.
	parameters.HeartbeatInitialDelay = rand.N(settings.Heartbeat)
	options := []pubsub.Option{
		pubsub.WithGossipSubParams(parameters), pubsub.WithFloodPublish(false),
		pubsub.WithPeerOutboundQueueSize(queueSize), pubsub.WithValidateQueueSize(queueSize), pubsub.WithValidateWorkers(1),
	}
	if settings.IsSigned {
		return options
	}
	return append(options, pubsub.WithMessageSignaturePolicy(pubsub.StrictNoSign), pubsub.WithNoAuthor(),
		pubsub.WithMessageIdFn(func(message *pb.Message) string {
			digest := sha256.Sum256(message.GetData())
			return string(digest[:settings.ContentIDSize])
		}))
}

// joinTopic subscribes until ctx ends.
func joinTopic(ctx context.Context, libp2pHost host.Host, request JoinRequest) (*subscriber, error) {
	router, err := pubsub.NewGossipSub(ctx, libp2pHost, buildRouterOptions(request.Settings)...)
	if err != nil {
		return nil, err
	}
	if request.Load.IsWithholding(request.Index) {
		// The node joins meshes and downloads, but an ignored message is not forwarded, announced or served.
		ignoreMessage := func(context.Context, peer.ID, *pubsub.Message) pubsub.ValidationResult {
			return pubsub.ValidationIgnore
		}
		if err := router.RegisterTopicValidator(topicName, ignoreMessage, pubsub.WithValidatorInline(true)); err != nil {
			return nil, err
		}
	}
	topic, err := router.Join(topicName)
	if err != nil {
		return nil, err
	}
	subscription, err := topic.Subscribe(pubsub.WithBufferSize(queueSize))
	if err != nil {
		return nil, err
	}
	joined := &subscriber{JoinRequest: request, router: router, topic: topic}
	go joined.recordDeliveries(ctx, subscription)
	return joined, nil
}

func (subscriber *subscriber) recordDeliveries(ctx context.Context, subscription *pubsub.Subscription) {
	for {
		message, err := subscription.Next(ctx)
		if err != nil {
			return
		}
		delivery := Delivery{Number: corruptNumber}
		if number, releaseTime, isIntact := subscriber.Load.ParsePayload(message.GetData(), math.MaxInt32); isIntact {
			delivery = Delivery{int32(number), int32(time.Since(releaseTime).Milliseconds())}
		}
		subscriber.mutex.Lock()
		subscriber.deliveries = append(subscriber.deliveries, delivery)
		subscriber.mutex.Unlock()
	}
}

// listDeliveries returns a slice that the caller must not modify.
func (subscriber *subscriber) listDeliveries() []Delivery {
	subscriber.mutex.Lock()
	defer subscriber.mutex.Unlock()
	return subscriber.deliveries
}

// publishShare publishes this node's messages. As in Treecast, all nodes release those that are due once per round.
func (subscriber *subscriber) publishShare(ctx context.Context, start time.Time) error {
	load := subscriber.Load
	load.Start = start
	var batch pubsub.MessageBatch
	pendingCount := 0
	for round, number := 1, subscriber.Index; number < countMessages(load) || pendingCount > 0; round++ {
		releaseTime := start.Add(time.Duration(round) * roundDuration)
		for ; number < load.CountDueTips(releaseTime); number += load.CountHonestNodes() {
			if err := subscriber.topic.AddToBatch(ctx, &batch, load.AppendPayload(nil, number, releaseTime)); err != nil {
				return err
			}
			pendingCount++
		}
		if round%subscriber.Settings.BatchRounds != 0 || pendingCount == 0 {
			continue
		}
		if err := sleepUntil(ctx, releaseTime); err != nil {
			return err
		}
		if err := subscriber.router.PublishBatch(&batch); err != nil {
			return err
		}
		pendingCount = 0
	}
	return nil
}
