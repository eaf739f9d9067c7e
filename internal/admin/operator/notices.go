package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/host/wait"
)

const (
	maxNoticeLifetime  = 90 * 24 * time.Hour
	noticePollInterval = time.Second
)

// NoticeBoard is the content of the next roster.NoticeList.
type NoticeBoard struct {
	// Number is 0 until the first change, and again after a restoration.
	Number  uint64          `json:"number"`
	Notices []roster.Notice `json:"notices,omitempty"`
}

// PostNotice has every desk show text for lifetime.
func (operator *Operator) PostNotice(text string, lifetime time.Duration) (posted roster.Notice, err error) {
	switch text = strings.TrimSpace(strings.ReplaceAll(strings.TrimPrefix(text, "\ufeff"), "\r\n", "\n")); {
	case !utf8.ValidString(text):
		return posted, newEncodingError("notice", text)
	case text == "" || len(text) > roster.MaxNoticeTextSize:
		return posted, fmt.Errorf("the notice has %d bytes; expected 1 to %d", len(text), roster.MaxNoticeTextSize)
	case lifetime < time.Second || lifetime > maxNoticeLifetime:
		return posted, fmt.Errorf("the notice's lifetime is %v; expected 1s to %v", lifetime, maxNoticeLifetime)
	}
	err = operator.changeNotices(func(board *NoticeBoard, now clock.Network) error {
		if len(board.Notices) >= roster.MaxNoticeCount {
			return fmt.Errorf("%d notices are current, which is the limit; first withdraw one", len(board.Notices))
		}
		posted = roster.Notice{Number: board.Number, PostedAt: now, ExpiresAt: now.Add(lifetime), Text: text}
		board.Notices = append(board.Notices, posted)
		return nil
	})
	return posted, err
}

// WithdrawNotice removes the current notice with this number.
func (operator *Operator) WithdrawNotice(number uint64) error {
	return operator.changeNotices(func(board *NoticeBoard, _ clock.Network) error {
		index := slices.IndexFunc(board.Notices, func(notice roster.Notice) bool { return notice.Number == number })
		if index < 0 {
			return fmt.Errorf("no current notice has the ID %d; see \"treecast operator notice list\"", number)
		}
		board.Notices = slices.Delete(board.Notices, index, index+1)
		return nil
	})
}

// WithdrawAllNotices also removes those that the desks show, and that a restored registry lacks.
func (operator *Operator) WithdrawAllNotices() error {
	return operator.changeNotices(func(board *NoticeBoard, _ clock.Network) error {
		board.Notices = nil
		return nil
	})
}

// ListNotices returns the current notices, oldest first.
func (operator *Operator) ListNotices() ([]roster.Notice, error) {
	network, err := operator.ReadNetwork()
	return roster.RemoveExpiredNotices(slices.Clone(network.Board.Notices), clock.Network(time.Now().UnixNano())), err
}

// changeNotices numbers each change by the time, so that it also outranks those that a backup lacks.
func (operator *Operator) changeNotices(change func(board *NoticeBoard, now clock.Network) error) error {
	return operator.update(func(registry *registry) error {
		if registry.IsRestored {
			return errors.New("the state was restored, and its signing key may be outdated; first run \"treecast operator recover\"")
		}
		now := time.Now()
		board := NoticeBoard{Number: max(registry.Board.Number+1, uint64(now.Unix()))}
		board.Notices = roster.RemoveExpiredNotices(slices.Clone(registry.Board.Notices), clock.Network(now.UnixNano()))
		err := change(&board, clock.Network(now.UnixNano()))
		registry.Board = board
		return err
	})
}

// announceNotices keeps passing the list to the operator's node, which may restart. A new signing key signs it
// again, even if it is empty, so that a thief's notices end before the next roster.
func (server *server) announceNotices(ctx context.Context, lists chan<- *roster.NoticeList) {
	var list *roster.NoticeList
	for wait.SleepAligned(ctx, noticePollInterval) == nil {
		network := server.operator.loadedNetwork.Load()
		if network.Board.Number == 0 && network.MinSerial == 0 || network.IsRestored {
			continue
		}
		if version := (roster.NoticeListVersion{MaxSerial: network.Delegation.MaxSerial, Number: network.Board.Number}); version.Replaces(list) {
			var err error
			if list, err = network.getSigner().SignNoticeList(network.Board.Number, network.Board.Notices); err != nil {
				server.Logger.Warn("cannot sign the notices", "error", err)
				continue
			}
		}
		select {
		case lists <- list:
		case <-ctx.Done():
		}
	}
}
