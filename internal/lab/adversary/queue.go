package adversary

import (
	"slices"
	"sort"
	"time"

	"treecast/internal/format/clock"
)

// delayQueue holds each item for a constant delay, which preserves their order.
type delayQueue[Item any] struct {
	delay   time.Duration
	entries []delayedItem[Item]
}

type delayedItem[Item any] struct {
	dueAt clock.Local
	item  Item
}

func (queue *delayQueue[Item]) push(now clock.Local, item Item) {
	queue.entries = append(queue.entries, delayedItem[Item]{now.Add(queue.delay), item})
}

// insert holds item until dueAt instead.
func (queue *delayQueue[Item]) insert(dueAt clock.Local, item Item) {
	index := sort.Search(len(queue.entries), func(index int) bool { return queue.entries[index].dueAt > dueAt })
	queue.entries = slices.Insert(queue.entries, index, delayedItem[Item]{dueAt, item})
}

// appendDue moves the items that are due to the end of items.
func (queue *delayQueue[Item]) appendDue(now clock.Local, items []Item) []Item {
	for ; queue.getNextDue() <= now; queue.entries = queue.entries[1:] {
		items = append(items, queue.entries[0].item)
	}
	return items
}

func (queue *delayQueue[Item]) getNextDue() clock.Local {
	if len(queue.entries) == 0 {
		return clock.Never
	}
	return queue.entries[0].dueAt
}
