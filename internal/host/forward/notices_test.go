package forward

import (
	"strings"
	"testing"
	"time"

	"treecast/client"
	"treecast/internal/testutil/require"
)

func TestEachNoticeAndWithdrawalIsPostedOnce(t *testing.T) {
	posted, keySerial := postedNotices{}, uint64(999_999)
	checkChanges := func(expected string, now int64, revision uint64, ids ...uint64) {
		t.Helper()
		list := client.NoticeList{NetworkTime: time.Unix(now, 0), Revision: revision, KeySerial: keySerial}
		for _, id := range ids {
			list.Notices = append(list.Notices, client.Notice{ID: id, ExpiresAt: time.Unix(100, 0)})
		}
		var keys []string
		for entry, exists := posted.applyNextChange(list); exists; entry, exists = posted.applyNextChange(list) {
			keys = append(keys, getIdempotencyKey(entry))
		}
		require.Equal(t, "posted keys", strings.Join(keys, " "), expected)
	}
	checkChanges("notice-1 notice-2", 10, 2, 1, 2)
	checkChanges("", 11, 2, 1, 2)
	checkChanges("", 12, 0)    // The node has lost its list.
	checkChanges("", 13, 1, 1) // Its disk was rolled back.
	checkChanges("notice_withdrawal-1 notice-4", 14, 4, 2, 4)
	checkChanges("", 100, 5)
	require.Equal(t, "remembered notices after their expiry", len(posted), 0)

	// A thief of the signing key chooses the ID and the revision.
	checkChanges("notice-6 notice-9000", 20, 9000, 6, 9000)
	keySerial = 1_999_999
	checkChanges("notice_withdrawal-9000", 21, 6, 6)
	checkChanges("notice_withdrawal-6", 22, 7)
}

func TestOnlyASignedEntryHasASignedTitle(t *testing.T) {
	const text = "Signed by the network's operator: notice-1"
	notice, withdrawal := newNoticeEntry(KindNotice, 1, time.Time{}, text), newNoticeEntry(KindNoticeWithdrawal, 1, time.Time{}, "")
	signed := client.Entry{ID: "ab", Payload: []byte(text), Annotation: client.Annotation{DeskName: `<!channel> "North"`}}
	format, err := GetFormat("ntfy")
	require.Equal(t, "error", err, nil)
	body, err := format.encodeBody([]client.Entry{notice, withdrawal, signed, {ID: "cd", Payload: []byte("\n" + text)}}, true)
	require.Equal(t, "error", err, nil)
	require.Equal(t, "body", strings.TrimSpace(string(body)), text+"\n│ "+text+"\n\nWithdrawn by the network's operator: notice-1\n\n\n"+
		`Tip ab, signed by the desk "＜!channel＞ \"North\""`+"\n│ "+text+"\n\nUnverified tip cd\n│ "+text)
	require.Equal(t, "byline", convertToNinjs(signed).Byline, signed.DeskName)
	require.Equal(t, "URI of the withdrawal", convertToNinjs(withdrawal).URI, convertToNinjs(notice).URI)
	require.Equal(t, "status of the withdrawal", convertToNinjs(withdrawal).PublicationStatus, "canceled")
}
