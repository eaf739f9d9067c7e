package operator

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"treecast/internal/format/roster"
	"treecast/internal/testutil/require"
)

func TestNoticesAreBoundedAndARestorationRevivesNone(t *testing.T) {
	f := newFixture(t)
	for text, expected := range map[string]string{" \r\n": "0 bytes", "\xff": "UTF-8", strings.Repeat("x", roster.MaxNoticeTextSize+1): "1001 bytes"} {
		_, err := f.PostNotice(text, time.Hour)
		checkError(t, err, expected)
	}
	var posted roster.Notice
	for range roster.MaxNoticeCount {
		next, err := f.PostNotice("\ufeffUpgrade\r\ntoday\r\n", time.Hour)
		checkNoError(t, err)
		require.Equal(t, "text, and whether the number ascends", fmt.Sprint(next.Text, next.Number > posted.Number), "Upgrade\ntodaytrue")
		posted = next
	}
	_, err := f.PostNotice("another", time.Hour)
	checkError(t, err, "first withdraw one")
	_, err = f.tryPublish()
	checkError(t, err, errUnchanged.Error())

	restored := f.restoreBackup()
	checkNoError(t, f.WithdrawNotice(posted.Number))
	checkError(t, f.WithdrawNotice(posted.Number), "no current notice")
	checkError(t, restored.WithdrawAllNotices(), "recover")
	_, err = restored.Recover(false)
	checkNoError(t, err)
	network, err := restored.ReadNetwork()
	checkNoError(t, err)
	require.Equal(t, "board after the restoration", fmt.Sprint(network.Board), fmt.Sprint(NoticeBoard{}))
}

func TestNewNameMustNotLookLikeAnother(t *testing.T) {
	f := newFixture(t)
	f.invite("Radio Illimani", time.Hour)
	for _, name := range []string{"R\u0430dio Illimani", "Radio lllimani", "RADI\u041e ILLIMANI", "Radio Illirnani", "Radio Illi\u200dmani", "Radio\u3164 Illimani", "direct\u043ery"} {
		_, err := f.Invite([]Invitee{{Name: name}}, time.Hour, false)
		checkError(t, err, "looks like")
	}
	_, err := f.InviteList([]Invitee{{Name: "Post"}, {Name: "P\u043est"}}, time.Hour, false)
	checkError(t, err, "looks like")
	f.invite("Radio Illimaní", time.Hour)
	checkNoError(t, f.Revoke([]string{"Radio Illimani"}))
	f.invite("Radio lllimani", time.Hour)
	_, err = f.Rotate("Radio Illimani", time.Hour)
	checkError(t, err, "looks like")
}

func TestNewSigningKeyReplacesAThiefsNoticesAtOnce(t *testing.T) {
	f := newFixture(t)
	synctest.Test(t, func(t *testing.T) {
		network, err := f.ReadNetwork()
		checkNoError(t, err)
		forged, err := network.getSigner().SignNoticeList(math.MaxUint64, []roster.Notice{{Text: "forged"}})
		checkNoError(t, err)
		lists := make(chan *roster.NoticeList, 1)
		go f.createServer().announceNotices(t.Context(), lists)
		advanceTime(2 * noticePollInterval)
		require.Equal(t, "list count under the first key", len(lists), 0)
		checkNoError(t, f.RotateSigningKey(f.GetOperatorKeyFile()))
		advanceTime(2 * noticePollInterval)
		if len(lists) == 0 || !(<-lists).Replaces(forged) {
			t.Error("the service announces no list that replaces the forged one")
		}
	})
}
