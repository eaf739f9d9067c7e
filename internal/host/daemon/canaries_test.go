package daemon

import (
	"strconv"
	"testing"

	"treecast/internal/admin/canary"
	"treecast/internal/format/keys"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/host/api"
	"treecast/internal/host/inboxlog"
)

// sliceLog has the number of entries read as its cursor.
type sliceLog struct {
	api.Storage
	entries []inboxlog.Entry
}

func (log sliceLog) ReadEntries(after string, limit int) ([]inboxlog.Entry, string, error) {
	start, _ := strconv.Atoi(after)
	end := min(start+limit, len(log.entries))
	return append([]inboxlog.Entry{}, log.entries[start:end]...), strconv.Itoa(end), nil
}

func TestCanariesNeverShortenAPage(t *testing.T) {
	operator := keys.NewOperatorPrivate([keys.Size]byte{1})
	var log sliceLog
	for _, kind := range "...a....b.cd....." {
		payload := []byte{byte(kind)}
		if kind == '.' {
			payload = canary.NewPayload(roster.NewSigner(operator, operator.DeriveSigningKey(), 1))
		}
		signed, err := message.Sign(keys.NetworkID{}, message.ChannelKey{}, message.Reference{}, 1, payload)
		if err != nil {
			t.Fatal(err)
		}
		log.entries = append(log.entries, inboxlog.Entry{Message: signed})
	}
	for limit := 1; limit <= 6; limit++ {
		var read []byte
		for cursor, isAtEnd := "", false; !isAtEnd; {
			var page []inboxlog.Entry
			page, cursor, _ = canaryFilter{log, operator.Public()}.ReadEntries(cursor, limit)
			for _, entry := range page {
				read = append(read, entry.Message.Payload()...)
			}
			isAtEnd = len(page) < limit
		}
		if string(read) != "abcd" {
			t.Errorf("pages of %d give %q; expected abcd", limit, read)
		}
	}
}
