package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"treecast/internal/format/leak"
	"treecast/internal/format/roster"
	"treecast/internal/format/shape"
	"treecast/internal/lab/model"
)

// planCommand searches shapes, merges, copy counts, thinning, batch sizes and burst sizes.
type planCommand struct {
	Peers       int     `group:"Conditions" default:"50000" help:"Number of peers."`
	Adversary   float64 `group:"Conditions" default:"0.2" help:"Share of peers that are adversarial."`
	Offline     float64 `group:"Conditions" default:"0.1" help:"Share of peers that are honest and offline."`
	Nat         float64 `group:"Conditions" default:"0" help:"Share of honest peers that cannot relay."`
	HopLoss     float64 `group:"Conditions" default:"0.005" help:"Share of cells that a working relay misses."`
	PayloadSize int     `group:"Conditions" default:"4096" help:"Mean size of a broadcast, in bytes."`
	Excluded    float64 `group:"Conditions" default:"0.97" help:"Share of offline peers that are left out of relay sampling."`
	Detected    float64 `group:"Conditions" default:"1" help:"Share of the peers that drop everything that the monitor leaves out. Exposure assumes none."`
	Revealed    float64 `group:"Conditions" default:"1" help:"Share of honest leaves that the adversary locates through gossip."`
	Rate        float64 `group:"Conditions" default:"200" help:"Broadcasts per second in the network."`
	Zipf        float64 `group:"Conditions" default:"0.5" help:"Zipf exponent of the senders' rates."`
	Gossip      float64 `group:"Conditions" default:"0.8" name:"gossip-s" help:"Seconds from a release to 99% of peers. The default is simulated."`
	Uplink      float64 `group:"Conditions" default:"20" name:"uplink-mbps" help:"Upload rate of the slowest relay, in Mbit/s."`

	CellMbps        float64 `group:"Limits" default:"2.17" help:"Cell traffic each way at the full pace while all peers relay, in Mbit/s."`
	QuietMbps       float64 `group:"Limits" default:"0.34" help:"All traffic of a quiet network each way, in Mbit/s."`
	Ingress         float64 `group:"Limits" default:"1.6" help:"Ingress per payload byte at --rate."`
	ChannelP90      float64 `group:"Limits" default:"5" name:"channel-p90-s" help:"p90 of seconds from submit to 99% of peers, for a channel's broadcasts."`
	ConversationP99 float64 `group:"Limits" default:"30" name:"conversation-p99-s" help:"Their p99 against colluders that drop what the monitor cannot see, or 0 for no limit."`
	ChannelLength   int     `group:"Limits" default:"35" help:"Length that a one-hour conversation should reach."`
	P99             float64 `group:"Limits" default:"3.45" name:"p99-s" help:"p99 of seconds from submit to 99% of peers, when the adversary drops everything and the pools have settled."`
	UnfilteredP99   float64 `group:"Limits" default:"0" name:"p99-unfiltered-s" help:"The same without a directory, or 0 for no limit."`
	Named           float64 `group:"Limits" default:"0.005" help:"Share of one-shot broadcasts named."`
	LinkedNamed     float64 `group:"Limits" default:"0.05" help:"Share of retried broadcasts, and of channels, named."`

	Fanout     []string `group:"Search" sep:"none" placeholder:"LIST" help:"Search only this shape, such as 2,1,1,2. Repeatable."`
	BatchSizes []int    `group:"Search" default:"10,14,20" help:"Batch sizes to search."`
	BurstSizes []int    `group:"Search" default:"16" help:"Largest burst sizes to search. The leak budget may lower them."`
	Trials     int      `group:"Search" default:"20000" help:"A hundred times the channels that are sampled per candidate."`
	Seed       uint64   `group:"Search" default:"1" help:"Seed of the Monte Carlo trials."`

	JSON bool `help:"Print JSON."`
}

// Run prints the plan to standard output.
func (command *planCommand) Run(ctx context.Context) error {
	return runUntilInterrupted(ctx, func() error { return command.writeReport(os.Stdout) })
}

func (command *planCommand) writeReport(output io.Writer) error {
	request := model.Request{
		Network: model.Network{
			PeerCount:      command.Peers,
			AdversaryShare: command.Adversary,
			OfflineShare:   command.Offline,
			NatShare:       command.Nat,
			HopLoss:        command.HopLoss,
			ExcludedShare:  command.Excluded,
			DetectedShare:  command.Detected,
			RevealedShare:  command.Revealed,
			BroadcastRate:  command.Rate,
			ZipfExponent:   command.Zipf,
			GossipSeconds:  command.Gossip,
		},
		MaxCellMbps:               command.CellMbps,
		MaxQuietMbps:              command.QuietMbps,
		MaxIngressRatio:           command.Ingress,
		MaxChannelP90Seconds:      command.ChannelP90,
		MaxConversationP99Seconds: command.ConversationP99,
		ChannelLength:             command.ChannelLength,
		PayloadSize:               command.PayloadSize,
		UplinkMbps:                command.Uplink,
		MaxP99Seconds:             command.P99,
		MaxUnfilteredP99Seconds:   command.UnfilteredP99,
		MaxNamedShare:             command.Named,
		MaxLinkedNamedShare:       command.LinkedNamed,
		BatchSizes:                command.BatchSizes,
		BurstSizes:                command.BurstSizes,
		TrialCount:                command.Trials,
		Seed:                      command.Seed,
	}
	for _, text := range command.Fanout {
		fanout, err := shape.ParseFanout(text)
		if err != nil {
			return err
		}
		request.Fanouts = append(request.Fanouts, fanout)
	}
	plan, err := model.SearchPlan(request)
	if err != nil {
		return err
	}
	return writeModelOutput(output, planReport{plan}, command.JSON)
}

// planReport is the output of planCommand.
type planReport struct{ model.Plan }

// String returns the ranking and the recommendation as text.
func (report planReport) String() string {
	var text strings.Builder
	if len(report.Candidates) > 0 {
		report.writeRanking(&text)
	}
	if report.Recommended != nil {
		writeRecommendation(&text, report.Recommended)
	}
	text.WriteString(strings.Join(report.Reasons, "\n") + "\n")
	if report.Recommended != nil {
		table, _ := toml.Marshal(report.Recommended.Parameters) // Numbers always encode.
		fmt.Fprintf(&text, "\n[parameters]\n%s", table)
	}
	return text.String()
}

func (report planReport) writeRanking(text *strings.Builder) {
	text.WriteString("Model figures for the best shapes of each family within the limits on traffic and latency.\n" +
		"\"merge\" is layer/least-most copies. \"retried\" has three bursts forced to fail. Channels last an hour.\n" +
		"Colluders know every submission time, and drop by their best policy.\n\n")
	fmt.Fprintf(text, "%-28s %-8s %7s %8s %5s %5s %6s %5s %13s %13s %13s %7s\n", "fan-out", "family", "merge",
		"thinning", "batch", "round", "Mbit/s", "p99 s", "one-shot", "retried", "channel of 32", "longest")
	for _, candidate := range report.Candidates {
		note := ""
		if !candidate.MeetsLimits {
			note = "  exceeds an exposure limit"
		}
		parameters, merge := candidate.Parameters, "none"
		if parameters.MergeLayer != 0 {
			merge = fmt.Sprintf("%d/%d-%d", parameters.MergeLayer, parameters.GetMinCopyCount(), parameters.GetMaxCopyCount())
		}
		fmt.Fprintf(text, "%-28s %-8s %7s %8d %5d %5d %6.2f %5.1f %13s %13s %13s %7d%s\n",
			candidate.Fanout, candidate.Family, merge, parameters.ThinningLayer, candidate.BatchSize, parameters.RoundMs,
			candidate.CellMbps, candidate.P99Seconds,
			formatEstimate(candidate.NamedByBehavior[model.BehaviorSelective]), formatEstimate(candidate.NamedRetried[2]),
			formatEstimate(candidate.NamedChannel), candidate.MaxChannelLength, note)
	}
	text.WriteString("\n")
}

func writeRecommendation(text *strings.Builder, candidate *model.Candidate) {
	fmt.Fprintf(text, "Recommended: fanout %s, batch_size %d, slot_ms %d, branch_slot_ms %d, max_burst_size %d, max_channel_length %d\n",
		candidate.Fanout, candidate.BatchSize, candidate.SlotMs, candidate.BranchSlotMs, candidate.MaxBurstSize,
		candidate.MaxChannelLength)
	fmt.Fprintf(text, "  Tree: b = %d root cells, L = %d layers; half of the attempts fail at %.1f%% faulty relays, and a complete tree's (b-1)/b is %.1f%%\n",
		candidate.Fanout[0], candidate.Fanout.LayerCount(), 100*candidate.HalfThreshold, 100*candidate.CompleteThreshold)
	fmt.Fprintf(text, "  Retries: %d ms after a burst's release, in bursts of %v attempts and then up to %d\n",
		candidate.Parameters.RetryDelayMs, candidate.BurstSizes, candidate.MaxBurstSize)
	unfiltered := fmt.Sprintf("%.1f s", candidate.P99UnfilteredSeconds)
	if candidate.P99UnfilteredSeconds >= model.MaxLatencySeconds {
		unfiltered = "above " + unfiltered
	}
	fmt.Fprintf(text, "  Latency: p50 %.1f s, p99 %.1f s; p99 %s without a directory; p90 %.1f s in a channel; "+
		"p50 %.1f s when quiet\n",
		candidate.P50Seconds, candidate.P99Seconds, unfiltered, candidate.ChannelP90Seconds, candidate.QuietP50Seconds)
	fmt.Fprintf(text, "  Traffic: ingress %.3f per payload byte; %.2f Mbit/s when quiet\n",
		candidate.IngressRatio, candidate.QuietMbps)
	bits := candidate.Leak
	fmt.Fprintf(text, "  Bits per broadcast: failures %.3f, links %.3f, deadlines %.3f, chains %.3f, traces %.3f, uptime up to %.3f, "+
		"a corrupt directory %.3f more\n",
		bits.Failures, bits.Links, bits.Deadlines, bits.Chains, bits.Traces, roster.SlowUptimeBits, candidate.DirectoryBits)
	text.WriteString("  Named, by behavior:")
	for _, behavior := range model.ListBehaviors() {
		fmt.Fprintf(text, "  %s %s", behavior, formatEstimate(candidate.NamedByBehavior[behavior]))
	}
	text.WriteString("\n  Named, after 1, 2 and 3 failed bursts:")
	for _, estimate := range candidate.NamedRetried {
		text.WriteString("  " + formatEstimate(estimate))
	}
	text.WriteString("\n\n")
}

func formatEstimate(estimate leak.Estimate) string {
	if estimate.Margin == 0 {
		return fmt.Sprintf("%.3f%%", 100*estimate.Share)
	}
	return fmt.Sprintf("%.2f±%.2f%%", 100*estimate.Share, 100*estimate.Margin)
}
