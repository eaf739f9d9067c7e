package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"treecast/client"
	"treecast/internal/admin/operator"
	"treecast/internal/host/api"
)

const noticeNote = `Desks learn of it within seconds while "treecast operator serve" runs.`

type noticesCommand struct {
	ConfigFlag
	JSON bool `help:"Print one JSON object per notice."`
}

func (command *noticesCommand) Run() error {
	nodeClient, err := command.newClient()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), statusTimeout)
	defer cancel()
	list, err := nodeClient.ListNotices(ctx)
	if !command.JSON {
		printNotices(list.Notices)
		return err
	}
	for _, notice := range list.Notices {
		err = errors.Join(err, json.NewEncoder(os.Stdout).Encode(notice))
	}
	return err
}

func printNotices(notices []client.Notice) {
	for _, notice := range notices {
		fmt.Printf("Notice:   %d from the operator, posted %s, expires %s\n", notice.ID, notice.PostedAt.Format(time.RFC3339), notice.ExpiresAt.Format(time.RFC3339))
		for line := range strings.SplitSeq(notice.Text, "\n") {
			fmt.Printf("          %s\n", escapePayload([]byte(line)))
		}
	}
}

type operatorNoticeCommand struct {
	List     noticeListCommand     `cmd:"" default:"1" help:"Print the current notices."`
	Post     noticePostCommand     `cmd:"" help:"Have every desk show TEXT or standard input as a notice from the operator."`
	Withdraw noticeWithdrawCommand `cmd:"" help:"Remove a notice before it expires."`
}

type noticeListCommand struct{}

func (*noticeListCommand) Run(state *operator.Operator) error {
	notices, err := state.ListNotices()
	printNotices(api.ConvertNotices(notices))
	return err
}

type noticePostCommand struct {
	Expires time.Duration `default:"168h" help:"How long desks show the notice."`
	Text    *string       `arg:"" optional:"" help:"Up to 1,000 bytes of plain text."`
}

func (command *noticePostCommand) Run(state *operator.Operator) error {
	text, err := readPayload(command.Text)
	if err != nil {
		return err
	}
	posted, err := state.PostNotice(string(text), command.Expires)
	if err == nil {
		fmt.Printf("Posted notice %d. %s\n", posted.Number, noticeNote)
	}
	return err
}

type noticeWithdrawCommand struct {
	All bool    `help:"Withdraw every notice, also those from before the restoration of a backup."`
	ID  *uint64 `arg:"" optional:"" help:"The notice's ID."`
}

// Validate implements the hook of kong.
func (command *noticeWithdrawCommand) Validate() error {
	if command.All == (command.ID != nil) {
		return errors.New("expected either a notice's ID or --all")
	}
	return nil
}

func (command *noticeWithdrawCommand) Run(state *operator.Operator) (err error) {
	if command.All {
		err = state.WithdrawAllNotices()
	} else {
		err = state.WithdrawNotice(*command.ID)
	}
	if err == nil {
		fmt.Println("Withdrawn.", noticeNote)
	}
	return err
}
