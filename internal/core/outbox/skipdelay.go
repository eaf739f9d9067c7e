package outbox

// awaitsSkips reports whether a returning node may be unable to deliver pending in time. Such a node
// skips a removed predecessor at once only if the message states that it is final. Otherwise it waits
// until 5 of its neighbors have delivered the message, and those may be waiting too. A broadcast that was
// submitted before the removed entries were logged may have an unfinished predecessor among them.
func (outbox *Outbox) awaitsSkips(pending *entry) bool {
	sent, removedUntil := pending.Message, outbox.Log.RemovedUntil()
	return sent.FinalSequence()+1 < sent.Sequence() && pending.SubmittedAt <= removedUntil && removedUntil != pending.EarlierLosses.RemovedUntil
}
