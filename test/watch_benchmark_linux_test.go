package test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"treecast/client"
	"treecast/internal/host/devnet"
)

const (
	watchCount = 100
	// feedCount public channels send a tip per feedInterval each, which is 200 a second.
	feedCount    = 16
	feedInterval = 80 * time.Millisecond
	// watchTipCount tips are sent in 15 s. Every tenth matches one watch.
	watchTipCount = 3000
)

func formatWatchQuery(index int) string {
	return fmt.Sprintf(`("sao paulo %d" OR dredging%d OR "harbor %d") NOT football`, index, index, index)
}

// BenchmarkWatches reports the CPU share of a real node process while a network delivers 200 tips a second.
// The cost of the watches is the difference from the case None.
func BenchmarkWatches(b *testing.B) {
	cluster := createCluster(b, feedCount+1)
	fillLargeLog(b, cluster, feedCount, *logMessageCount, newMessageGenerator(b, cluster.Roster.NetworkID(), 100))
	checkNoError(b, cluster.StartAll(b.Context()))
	reader := cluster.Nodes[feedCount].Client
	var streamFilters []client.Filter
	for index := range watchCount {
		streamFilters = append(streamFilters, client.Filter{Match: formatWatchQuery(index)})
		checkNoError(b, reader.PutWatch(b.Context(), fmt.Sprint(index), formatWatchQuery(index)))
	}
	sendWatchedTips(b.Context(), b, cluster, 100) // The reader's start must not count in the first case.
	for _, payloadSize := range []int{100, client.MaxPayloadSize} {
		for _, test := range []watchCase{
			{name: "None"}, {name: "Counts", pollsCounts: true},
			{name: "OneStream", filters: []client.Filter{{Watch: client.AnyWatch}}}, {name: "SeparateStreams", filters: streamFilters},
		} {
			b.Run(fmt.Sprint(payloadSize, "/", test.name), func(b *testing.B) { benchmarkWatches(b, cluster, payloadSize, test) })
		}
	}
}

// watchCase is a way to read the watches: a stream for each filter, or the counts as the web inbox polls them.
type watchCase struct {
	name        string
	filters     []client.Filter
	pollsCounts bool
}

func sumNewCounts(ctx context.Context, reader *client.Client) (sum int32) {
	watches, _ := reader.ListWatches(ctx) // After an error, the sum is not the expected one.
	for _, watch := range watches {
		sum += int32(watch.NewCount)
	}
	return sum
}

func benchmarkWatches(b *testing.B, cluster *devnet.Cluster, payloadSize int, test watchCase) {
	var readers sync.WaitGroup
	defer readers.Wait()
	ctx, cancel := context.WithTimeout(b.Context(), time.Minute)
	defer cancel()
	reader := cluster.Nodes[feedCount].Client
	status, err := reader.GetStatus(ctx)
	checkNoError(b, err)
	earlierCount := sumNewCounts(ctx, reader)
	var matchCount atomic.Int32
	for _, filter := range test.filters {
		readers.Go(func() {
			_ = reader.FollowMatches(ctx, status.EndCursor, filter, func(client.Entry) error { matchCount.Add(1); return nil }, nil)
		})
	}
	readers.Go(func() {
		for ; test.pollsCounts && ctx.Err() == nil; time.Sleep(2 * time.Second) {
			matchCount.Store(sumNewCounts(ctx, reader) - earlierCount)
		}
	})
	startSeconds := readCPUSeconds(b, cluster, feedCount)
	sendWatchedTips(ctx, b, cluster, payloadSize)
	if test.pollsCounts || len(test.filters) > 0 {
		waitUntil(ctx, b, "all matches have arrived", func() bool { return matchCount.Load() == watchTipCount/10 })
	}
	const sendDuration = watchTipCount * feedInterval / feedCount
	b.ReportMetric(100*(readCPUSeconds(b, cluster, feedCount)-startSeconds)/sendDuration.Seconds(), "%-of-core")
}

func readCPUSeconds(b *testing.B, cluster *devnet.Cluster, index int) float64 {
	process, err := procfs.NewProc(cluster.GetPID(index))
	checkNoError(b, err)
	statistics, err := process.Stat()
	checkNoError(b, err)
	return statistics.CPUTime()
}

func sendWatchedTips(ctx context.Context, b *testing.B, cluster *devnet.Cluster, payloadSize int) {
	var senders sync.WaitGroup
	startTime := time.Now()
	for index, node := range cluster.Nodes[:feedCount] {
		senders.Go(func() {
			var receipt client.Receipt
			var err error
			for serial := index; serial < watchTipCount; serial += feedCount {
				time.Sleep(time.Until(startTime.Add(time.Duration(serial) * feedInterval / feedCount)))
				submission := client.Submission{Payload: generateWatchedText(serial, payloadSize), Channel: "feed", IsPublic: true}
				if receipt, err = submitUntilAdmitted(ctx, node, submission, 0); err != nil {
					b.Error(err)
					return
				}
			}
			// No tip may count in the next case. Polling the reader would add to its CPU time.
			for ; err == nil && receipt.State == client.StatePending; time.Sleep(100 * time.Millisecond) {
				receipt, err = node.Client.GetReceipt(ctx, receipt.ID)
			}
		})
	}
	senders.Wait()
}

// generateWatchedText draws from 50,000 words by Zipf's law. Some have accents, and some are part of every watch.
func generateWatchedText(serial, size int) (text []byte) {
	syllables := []string{"ta", "de", "ri", "on", "ção", "me", "lu", "ca", "ver", "is", "po", "an", "se", "mi", "do", "tra"}
	if serial%10 == 0 {
		text = fmt.Appendf(text, "São Paulo %d, ", serial/10%watchCount)
	}
	for ranks := rand.NewZipf(rand.New(rand.NewPCG(uint64(serial), 1)), 1.1, 2, 50_000); len(text) < size; text = append(text, ' ') {
		rank := int(ranks.Uint64()) + 1
		if rank == 300 {
			text = append(text, "harbor "...)
		}
		for ; rank > 0; rank /= len(syllables) {
			text = append(text, syllables[rank%len(syllables)]...)
		}
	}
	return text[:size]
}
