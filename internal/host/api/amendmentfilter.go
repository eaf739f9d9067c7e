package api

import "treecast/internal/host/store"

func isAmendment(entry store.Entry) bool {
	return entry.Annotation != nil && entry.Annotation.Kind != ""
}

// matchesAmendedTip reports whether entry corrects or retracts a tip that matches.
func (filter *entryFilter) matchesAmendedTip(entry store.Entry) bool {
	annotation := entry.Annotation
	switch {
	case !isAmendment(entry):
		return false
	case annotation.TipID == "":
		return !filter.omitsUnknownTips // The reader may have had the tip before retention removed it.
	}
	return filter.matchesMessage(annotation.TipTag, annotation.TipText)
}

// markUnmatched returns a selected entry, with IsUnmatched if only the absence of its tip has selected it.
func (filter *entryFilter) markUnmatched(entry store.Entry) store.Entry {
	if isAmendment(entry) && entry.Annotation.TipID == "" && !filter.matchesMessage(entry.Message.Tag(), entry.GetPayload()) {
		entry.Annotation = new(*entry.Annotation) // Streams share the original.
		entry.Annotation.IsUnmatched = true
	}
	return entry
}
