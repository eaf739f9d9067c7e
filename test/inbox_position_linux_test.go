package test

import (
	"slices"
	"strings"
	"testing"
)

func TestInboxMarksTheNewMatchesOfAWatch(t *testing.T) {
	f := startReadingTest(t)
	f.appendTips("port 1")
	checkNoError(t, f.desk.Client.PutWatch(f.ctx, "ports", "port"))
	f.appendTips("port 2", "other", "port 3")
	f.openPage()
	f.waitForText("#watches .count", "2 new")
	f.activateControl("#watches button")
	f.waitForTips("port 3", "port 2", "port 1")
	if marked := f.readTexts(".tip:has(.new-label:not([hidden])) .tip-text"); !slices.Equal(marked, []string{"port 3", "port 2"}) {
		t.Errorf("the tips %q are marked as new; expected the newest two", marked)
	}
}

func TestInboxReturnsFromOlderPagesWithoutSkippingTips(t *testing.T) {
	f := startReadingTest(t)
	f.appendTips(listFillers(300)...)
	f.openPage()
	waitForRange := func(newest, oldest string) {
		t.Helper()
		f.waitForTexts("#tips .tip-text", newest+" to "+oldest, func(texts []string) bool {
			return len(texts) > 0 && strings.HasSuffix(texts[0], newest) && strings.HasSuffix(texts[len(texts)-1], oldest)
		})
	}
	for _, oldest := range []string{"250", "200", "150", "100"} {
		waitForRange("299", oldest)
		f.activateControl("#show-older")
	}
	waitForRange("249", " 50")
	f.activateControl("#show-older")
	waitForRange("199", " 0")
	f.activateControl("#show-newer")
	waitForRange("249", "200")
	f.activateControl("#show-newer")
	waitForRange("299", "250")
}
