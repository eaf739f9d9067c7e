package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"treecast/internal/admin/operator"
	"treecast/internal/format/roster"
)

// maxCountRowCount bounds each table of counts, because most relays of a large network have a domain of their own.
const maxCountRowCount = 10

var (
	registryColumns = []string{"name", "state", "index", "relay", "address", "domain", "email"}
	relayStatuses   = []operator.RelayStatus{operator.RelayOnline, operator.RelayOffline, operator.RelayExcluded, operator.RelayOutdated}
	errNoBitmap     = errors.New("your node is down or has no current bitmap from the monitor, so exclusions are unknown; see \"treecast operator status\"")
)

type listCommand struct {
	State   []operator.State       `enum:"invited,expired,joined,member,rotating,revoked,unconfirmed" placeholder:"STATE" help:"Only desks in one of these states: ${enum}."`
	Status  []operator.RelayStatus `enum:"online,offline,excluded,outdated" placeholder:"STATUS" help:"Only relays that are one of these now: ${enum}."`
	Version string                 `placeholder:"TEXT" help:"Only relays whose version contains this text."`
	Domain  string                 `placeholder:"NAME" help:"Only desks in this failure domain, which is a name or a subnet as in the counts."`
	CSV     bool                   `xor:"format" help:"Print the registry's columns as CSV."`
	JSON    bool                   `xor:"format" help:"Print JSON."`
}

// listedDesk is one desk in the output.
type listedDesk struct {
	Name      string         `json:"name"`
	State     operator.State `json:"state"`
	Index     *roster.Index  `json:"index,omitempty"`
	IsRelay   bool           `json:"relay"`
	IsStandby bool           `json:"standby,omitempty"`
	Address   string         `json:"address,omitempty"`
	Domain    string         `json:"domain,omitempty"`
	Email     string         `json:"email,omitempty"`
	TreeRate  int            `json:"tree_rate"`
	operator.RelayReport
	record *operator.Desk
}

// relayCounts has an element for each of relayStatuses.
type relayCounts map[operator.RelayStatus]int

// deskList has the selected desks, and counts the relays among them.
type deskList struct {
	Desks           []listedDesk           `json:"desks"`
	HasBitmap       bool                   `json:"exclusions_known"`
	Counts          relayCounts            `json:"counts"`
	CountsByVersion map[string]relayCounts `json:"counts_by_version"`
	CountsByDomain  map[string]relayCounts `json:"counts_by_domain"`
}

func (command *listCommand) Run(state *operator.Operator) error {
	desks, err := state.ListDesks()
	if err != nil {
		return err
	}
	survey, err := command.surveyRelays(state)
	if err != nil {
		return err
	}
	list := command.selectDesks(desks, survey)
	switch {
	case command.JSON:
		return json.NewEncoder(os.Stdout).Encode(list)
	case command.CSV:
		rows := [][]string{registryColumns}
		for _, desk := range list.Desks {
			rows = append(rows, desk.listRegistryCells())
		}
		return writeCSV(rows)
	}
	_, err = fmt.Print(list.formatTables())
	return err
}

// surveyRelays fails only if a filter would give a wrong result, because a recovery needs the registry's columns.
func (command *listCommand) surveyRelays(state *operator.Operator) (operator.RelaySurvey, error) {
	hasRelayFilter := len(command.Status) > 0 || command.Version != ""
	if command.CSV && !hasRelayFilter {
		return operator.RelaySurvey{}, nil
	}
	survey, err := state.SurveyRelays(context.Background())
	isFatal := hasRelayFilter
	if err == nil && len(survey.Reports) > 0 && !survey.HasBitmap {
		err, isFatal = errNoBitmap, slices.Contains(command.Status, operator.RelayExcluded)
	}
	if err == nil || isFatal {
		return survey, err
	}
	printRisk(err.Error())
	return survey, nil
}

func (command *listCommand) selectDesks(desks []*operator.Desk, survey operator.RelaySurvey) deskList {
	list, now := deskList{[]listedDesk{}, survey.HasBitmap, newRelayCounts(), map[string]relayCounts{}, map[string]relayCounts{}}, time.Now()
	for _, record := range desks {
		desk := listedDesk{
			Name: record.Name, State: record.GetState(now), IsRelay: record.IsRelay(), Domain: record.DescribeDomain(), Email: record.Email,
			TreeRate: 1 + int(record.ExtraTreeRate), IsStandby: record.IsRelay() && record.IsStandby, record: record,
		}
		if record.Entry != nil {
			desk.Index = &record.Index
		}
		if desk.IsRelay {
			desk.RelayReport = survey.Reports[record.Index]
		}
		if record.IsPublicRelay() {
			desk.Address = record.Entry.Address.String()
		}
		if !command.matchesFilters(desk) {
			continue
		}
		if list.Desks = append(list.Desks, desk); desk.Status != "" {
			list.Counts[desk.Status]++
			countRelay(list.CountsByVersion, cmp.Or(desk.Version, "(unknown)"), desk.Status)
			countRelay(list.CountsByDomain, desk.Domain, desk.Status)
		}
	}
	return list
}

func (command *listCommand) matchesFilters(desk listedDesk) bool {
	return (len(command.State) == 0 || slices.Contains(command.State, desk.State)) &&
		(len(command.Status) == 0 || slices.Contains(command.Status, desk.Status)) &&
		(command.Domain == "" || desk.record.IsInDomain(command.Domain)) && strings.Contains(desk.Version, command.Version)
}

func newRelayCounts() relayCounts {
	counts := relayCounts{}
	for _, status := range relayStatuses {
		counts[status] = 0
	}
	return counts
}

func countRelay(groups map[string]relayCounts, name string, status operator.RelayStatus) {
	if groups[name] == nil {
		groups[name] = newRelayCounts()
	}
	groups[name][status]++
}

func (counts relayCounts) getTotal() (total int) {
	for _, count := range counts {
		total += count
	}
	return total
}

// listRegistryCells returns the values of registryColumns.
func (desk listedDesk) listRegistryCells() []string {
	index, relay := "", ""
	if desk.Index != nil {
		index = strconv.Itoa(int(*desk.Index))
	}
	if desk.IsStandby {
		relay = "standby"
	} else if desk.IsRelay {
		relay = "yes"
	} else if desk.Index != nil || desk.record.IsRelayBarred {
		relay = "no"
	}
	return []string{desk.Name, string(desk.State), index, relay, desk.Address, desk.record.Domain, desk.Email}
}

func (list deskList) formatTables() string {
	var output strings.Builder
	table := tabwriter.NewWriter(&output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "%s\ttree_rate\tstatus\tversion\n", strings.Join(registryColumns, "\t"))
	for _, desk := range list.Desks {
		fmt.Fprintf(table, "%s\t%d\t%s\t%s\n", strings.Join(desk.listRegistryCells(), "\t"), desk.TreeRate, desk.Status, desk.Version)
	}
	if list.Counts.getTotal() > 0 {
		writeCounts(table, "version", list.CountsByVersion)
		writeCounts(table, "domain", list.CountsByDomain)
		writeCountRow(table, "(all)", list.Counts)
	}
	_ = table.Flush() // A strings.Builder never fails.
	return output.String()
}

// writeCounts starts with the groups that have the most relays that are not online, and then the largest.
func writeCounts(table io.Writer, heading string, groups map[string]relayCounts) {
	names := slices.SortedFunc(maps.Keys(groups), func(a, b string) int {
		sizeDifference := groups[b].getTotal() - groups[a].getTotal()
		return cmp.Or(sizeDifference-groups[b][operator.RelayOnline]+groups[a][operator.RelayOnline], sizeDifference, cmp.Compare(a, b))
	})
	fmt.Fprintf(table, "\n%s\trelays", heading)
	for _, status := range relayStatuses {
		fmt.Fprintf(table, "\t%s", status)
	}
	fmt.Fprintln(table)
	others := newRelayCounts()
	for index, name := range names {
		if index < maxCountRowCount {
			writeCountRow(table, name, groups[name])
			continue
		}
		for status, count := range groups[name] {
			others[status] += count
		}
	}
	if len(names) > maxCountRowCount {
		writeCountRow(table, fmt.Sprintf("(%d more)", len(names)-maxCountRowCount), others)
	}
}

func writeCountRow(table io.Writer, name string, counts relayCounts) {
	fmt.Fprintf(table, "%s\t%d", name, counts.getTotal())
	for _, status := range relayStatuses {
		fmt.Fprintf(table, "\t%d", counts[status])
	}
	fmt.Fprintln(table)
}
