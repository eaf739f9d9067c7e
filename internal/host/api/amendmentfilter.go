package api

import "treecast/internal/host/inboxlog"

func isAmendment(entry inboxlog.Entry) bool {
	return entry.Annotation != nil && entry.Annotation.Kind != ""
}

// matchesAmendedTip reports whether entry corrects or retracts a tip that matches.
func (filter *entryFilter) matchesAmendedTip(entry inboxlog.Entry) bool {
	annotation := entry.Annotation
	switch {
	case !isAmendment(entry):
		return false
	case annotation.TipID == "":
		return !filter.omitsUnknownTips // The reader may have had the tip before retention removed it.
	}
	return filter.hasAllAmendments || filter.matchesMessage(annotation.TipTag, annotation.TipText)
}

// markUnmatched returns a selected entry, with IsUnmatched if it is an amendment, and neither it nor a stored tip matches.
func (filter *entryFilter) markUnmatched(entry inboxlog.Entry) inboxlog.Entry {
	if !isAmendment(entry) || filter.matchesMessage(entry.Message.Tag(), entry.GetPayload()) {
		return entry
	}
	if entry.Annotation.TipID == "" || !filter.matchesMessage(entry.Annotation.TipTag, entry.Annotation.TipText) {
		entry.Annotation = new(*entry.Annotation) // Streams share the original.
		entry.Annotation.IsUnmatched = true
	}
	return entry
}

// matchesPin also tests the pin's amendment, which may no longer be an entry of its own.
func (filter *entryFilter) matchesPin(pin inboxlog.Entry) bool {
	if annotation := pin.Annotation; annotation != nil && annotation.Amendment != nil && len(annotation.Amendment.Payload) > 0 &&
		filter.matchesMessage(pin.Message.Tag(), annotation.Amendment.Payload) {
		return true
	}
	return filter.matchesEntry(pin)
}
