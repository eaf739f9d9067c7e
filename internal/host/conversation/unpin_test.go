package conversation

import (
	"errors"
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

func TestUnwritableCopyDeniesNoChangeOfAPin(t *testing.T) {
	f, secret := newFixture(t), drawSecret()
	tip := f.signFrame(secret, frameTip, 0, 9)
	f.appendMessages(tip, f.signFrame(secret, frameCorrection, 1, 9))
	entry, _, err := f.FindEntry(tip.ID())
	checkNoError(t, errors.Join(err, f.Store.AddPin(entry)))
	// The pin is stored, so only the copy needs a write.
	checkNoError(t, os.MkdirAll(filepath.Join(f.directory, "pins.tmp", "file"), 0o700))
	if err := f.AddPin(entry); err != nil || len(f.getCopies().amendments) > 0 {
		t.Errorf("the pin gave %v with %d copies; expected success without a copy", err, len(f.getCopies().amendments))
	}
}
