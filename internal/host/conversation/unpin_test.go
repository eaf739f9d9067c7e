package conversation

import (
	"os"
	"path/filepath"
	"testing"

	"treecast/client"
)

func TestRemovedPinOfABackupLeavesNoAmendment(t *testing.T) {
	original, restored, secret := newFixture(t), newFixture(t), drawSecret()
	tip := original.deliverRequest(Request{Kind: client.KindTip, Secret: &secret})
	retraction := original.deliverRequest(Request{Kind: client.KindRetraction, Secret: &secret})
	entry, _, _ := original.FindEntry(tip.ID())
	checkNoError(t, original.AddPin(entry))
	checkNoError(t, os.Rename(filepath.Join(original.directory, "pins"), filepath.Join(restored.directory, "pins")))
	restored.reopenLog()
	restored.checkAmendment(tip, retraction, client.StatusRetracted)
	_, err := restored.RemovePin(tip.ID())
	checkNoError(t, err)
	if amendment, _, err := restored.findAmendment(restored.getFrame(tip).author); amendment != nil || err != nil {
		t.Errorf("the desk still has an amendment of the removed pin, or the error %v", err)
	}
}
