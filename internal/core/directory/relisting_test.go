package directory

import (
	"errors"
	"testing"
	"time"

	"treecast/internal/format/chain"
	"treecast/internal/format/keys"
	"treecast/internal/testutil/knownbug"
)

func TestRebuiltIndexListsNoReplayAfterAShortHistory(t *testing.T) {
	f := newFixture(t, 1)
	f.template.Parameters.HistoryDuration = time.Minute
	tip := f.newChannel().Sign(f.getHour(), "tip")
	for f.sealAfter(time.Second, tip); f.state.header.Floor == 0; {
		f.sealAfter(time.Second)
	}
	epoch, err := chain.SignEpoch(keys.NewOperatorPrivate([keys.Size]byte{1}), 0, f.epoch, f.state.header.WithoutUnreplicated(), chain.IndexFromFloor, f.epoch.GetTerm().Directories)
	if err != nil {
		t.Fatal(err)
	}
	f.epoch, f.state = epoch, newState(epoch)
	var violation error
	if len(f.sealAfter(time.Second, tip).Listings) > 0 {
		violation = errors.New("the tip has a second position")
	}
	knownbug.ExpectFailure(t, "rebuilt-index-lists-again", violation)
}
