package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"os"
	"time"

	"treecast/client"
)

const backfillPollInterval = time.Second

type backfillCommand struct {
	Status backfillStatusCommand `cmd:"" default:"withargs" help:"Print the progress, and what is still missing."`
	Tail   backfillTailCommand   `cmd:"" help:"Print the backfilled matches of the watches, and the backfilled amendments."`
	Search backfillSearchCommand `cmd:"" help:"Download the archive's tips again, and print those that match QUERY. It replaces the previous search."`
	End    backfillEndCommand    `cmd:"" help:"Stop the search, and erase it and its results."`
}

type backfillStatusCommand struct {
	ConfigFlag
	JSON bool          `help:"Print the status as JSON."`
	Wait time.Duration `placeholder:"DURATION" help:"Wait up to this long until nothing is missing, and fail otherwise."`
}

func (command *backfillStatusCommand) Run() error {
	nodeClient, err := command.newClient()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), command.Wait+statusTimeout)
	defer cancel()
	status, err := nodeClient.GetStatus(ctx)
	isComplete := func() bool { return status.Backfill.State == client.BackfillComplete && !status.IsCatchingUp }
	for deadline := time.Now().Add(command.Wait); !isComplete() && time.Now().Before(deadline); {
		time.Sleep(statusPollInterval)
		status, err = nodeClient.GetStatus(ctx)
	}
	switch backfill := status.Backfill; {
	case err != nil:
		return err
	case command.JSON:
		err = json.NewEncoder(os.Stdout).Encode(backfill)
	default:
		printProgress("Backfill:", backfill.BackfillProgress, true)
		if search := backfill.Search; search != nil {
			fmt.Printf("Query:    %s, since %s\n", escapePayload([]byte(search.Match)), search.Since.Format(time.RFC3339))
			printProgress("Search:  ", search.BackfillProgress, false)
		}
		limit := ""
		if backfill.MonthlyLimit > 0 {
			limit = fmt.Sprintf(" of at most %.1f MB", float64(backfill.MonthlyLimit)/1e6)
		}
		fmt.Printf("Traffic:  %.1f MB%s downloaded this month\n", float64(backfill.MonthSize)/1e6, limit)
		fmt.Printf("Archive:  this desk stores %.1f MB of it\n", float64(backfill.HeldSize)/1e6)
	}
	if command.Wait > 0 && !isComplete() {
		return fmt.Errorf("the backfill is not complete after %v", command.Wait)
	}
	return err
}

var backfillStateTexts = map[client.BackfillState]string{
	client.BackfillComplete:    "complete",
	client.BackfillWaiting:     "waiting until the node has caught up",
	client.BackfillFetching:    "fetching, newest first",
	client.BackfillUnavailable: "no relay supplies the rest now, and the node tries again",
	client.BackfillCapped:      "paused until the next month by backfill_monthly_size",
}

func describeProgress(progress client.BackfillProgress) string {
	text := cmp.Or(backfillStateTexts[progress.State], backfillStateTexts[client.BackfillWaiting])
	if progress.Error != "" {
		text = "the node cannot store the tips: " + progress.Error
	}
	return fmt.Sprintf("%s; %d tips fetched", text, progress.FetchedCount)
}

func describeSpan(span client.BackfillSpan, hasCount bool) string {
	text := "tips"
	if hasCount {
		text = fmt.Sprintf("%d tips", span.TipCount)
	}
	if span.From.IsZero() {
		return text + " from before " + span.Until.Format(time.RFC3339)
	}
	return fmt.Sprintf("%s from %s to %s", text, span.From.Format(time.RFC3339), span.Until.Format(time.RFC3339))
}

func printProgress(label string, progress client.BackfillProgress, hasCounts bool) {
	fmt.Println(label, describeProgress(progress))
	for _, span := range progress.Missing {
		fmt.Println("Missing: ", describeSpan(span, hasCounts))
	}
	for _, span := range progress.Expired {
		fmt.Println("Expired: ", describeSpan(span, hasCounts)+", which the archive no longer has")
	}
}

type backfillTailCommand struct {
	ConfigFlag
	After  string `placeholder:"CURSOR" help:"Start after this cursor, which is not one of the log. Default: the first backfilled tip."`
	Follow bool   `short:"f" help:"Keep printing, across restarts of the node."`
	Watch  string `placeholder:"NAME" help:"Print only the matches of this watch, and the amendments of tips that may match."`
	EntryFormatFlag
}

func (command *backfillTailCommand) Run() error {
	nodeClient, err := command.newClient()
	if err != nil {
		return err
	}
	printEntry, output := command.newPrinter()
	for cursor, isFirst := command.After, true; ; isFirst = false {
		cursor, err = nodeClient.ReadBackfill(context.Background(), cursor, client.Filter{Watch: command.Watch}, printEntry)
		if err = cmp.Or(output.Flush(), err); !command.Follow || err != nil && (isFirst || !isRestarting(err)) {
			return err
		}
		time.Sleep(backfillPollInterval)
	}
}

// isRestarting reports whether err comes from a node that is down, starts or stops.
func isRestarting(err error) bool {
	code := client.GetErrorCode(err)
	return code == client.CodeUnavailable || code == client.CodeBusy || errors.As(err, new(*url.Error))
}

type backfillSearchCommand struct {
	ConfigFlag
	Query      string        `arg:"" help:"A query, as in search."`
	WholeWords bool          `help:"Match whole words, so that port does not match report. port* also matches ports."`
	Since      time.Duration `required:"" placeholder:"DURATION" help:"How far back to search, such as 72h. An hour at the peak is a download of 3 GB."`
	Detach     bool          `help:"Only start the search. The command search then finds its results too."`
	EntryFormatFlag
}

// Validate refuses a --since that selects nothing.
func (command *backfillSearchCommand) Validate() error {
	if command.Since < 0 {
		return fmt.Errorf("--since is %v; expected a positive duration", command.Since)
	}
	return nil
}

func (command *backfillSearchCommand) Run() error {
	nodeClient, err := command.newClient()
	if err != nil {
		return err
	}
	ctx := context.Background()
	status, err := nodeClient.GetStatus(ctx)
	search := client.ArchiveSearch{Match: command.Query, HasWholeWords: command.WholeWords, Since: status.NetworkTime.Add(-command.Since).Truncate(time.Second)}
	if err == nil {
		err = nodeClient.SearchArchive(ctx, search)
	}
	printEntry, output := command.newPrinter()
	for cursor := ""; err == nil && !command.Detach; time.Sleep(backfillPollInterval) {
		if status, err = nodeClient.GetStatus(ctx); err != nil {
			break
		}
		running := status.Backfill.Search
		if running == nil || running.Match != search.Match || !running.Since.Equal(search.Since) {
			return errors.New("another request has ended or replaced the search")
		}
		cursor, err = nodeClient.ReadArchiveResults(ctx, cursor, printEntry)
		if err = cmp.Or(err, output.Flush()); err == nil && running.State != client.BackfillFetching && running.State != client.BackfillWaiting {
			return describeSearchEnd(running.BackfillProgress)
		}
	}
	return err
}

// describeSearchEnd returns an error unless the search has covered its whole interval.
func describeSearchEnd(progress client.BackfillProgress) error {
	switch {
	case len(progress.Missing) > 0:
		return fmt.Errorf("the result lacks the %s: %s", describeSpan(progress.Missing[len(progress.Missing)-1], false), describeProgress(progress))
	case len(progress.Expired) > 0:
		return fmt.Errorf("the result lacks the %s, which the archive no longer has", describeSpan(progress.Expired[len(progress.Expired)-1], false))
	}
	return nil
}

type backfillEndCommand struct{ ConfigFlag }

func (command *backfillEndCommand) Run() error {
	nodeClient, err := command.newClient()
	if err != nil {
		return err
	}
	return nodeClient.EndArchiveSearch(context.Background())
}
