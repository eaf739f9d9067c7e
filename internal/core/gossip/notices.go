package gossip

import (
	"treecast/internal/core/counter"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

// The newest roster.NoticeList is flooded, and follows each Hello. So a desk that returns or joins has it with its first honest link.

// GetNoticeList returns nil unless the newest list has a signing key that the roster in force has not retired.
func (gossip *Gossip) GetNoticeList() *roster.NoticeList {
	if gossip.noticeList == nil || !gossip.noticeList.AppliesTo(gossip.Roster) {
		return nil
	}
	return gossip.noticeList
}

func (gossip *Gossip) needsNoticeList(version roster.NoticeListVersion) bool {
	return version.AppliesTo(gossip.Roster) && version.Replaces(gossip.noticeList)
}

// AddNoticeList takes a verified list, and ignores an outdated one.
func (gossip *Gossip) AddNoticeList(list *roster.NoticeList) {
	if !gossip.needsNoticeList(list.NoticeListVersion) {
		return
	}
	gossip.noticeList = list
	for _, neighbor := range gossip.links {
		gossip.getFrame(neighbor).Notices = list.Bytes()
	}
}

// exchangeNoticeLists closes a link that has carried a forged list.
func (gossip *Gossip) exchangeNoticeLists(neighbor *link, frame *wire.Frame) {
	if list := gossip.GetNoticeList(); list != nil && frame.Hello != nil {
		gossip.getFrame(neighbor).Notices = list.Bytes()
	}
	if len(frame.Notices) == 0 || !gossip.needsNoticeList(roster.PeekNoticeListVersion(frame.Notices)) {
		return
	}
	if list, err := roster.ParseNoticeList(frame.Notices, gossip.Roster.Operator()); err == nil {
		gossip.AddNoticeList(list)
	} else {
		gossip.closeLink(neighbor, counter.LinkClosedProtocolError)
	}
}
