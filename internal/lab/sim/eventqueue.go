package sim

import (
	"time"
)

// minQueueCapacity is the capacity up to which an eventQueue keeps unused memory.
const minQueueCapacity = 64

// eventQueue is a binary heap of one peer's future events. It orders new events only when it is next read, so that
// push touches little memory of a peer that does not run. container/heap would allocate for each event.
type eventQueue struct {
	// The first orderedCount events are a heap.
	events       []event
	orderedCount int
}

func (queue *eventQueue) push(added *event) { queue.events = append(queue.events, *added) }

// getNextTime returns the time of the first event, or never.
func (queue *eventQueue) getNextTime() time.Duration {
	events := queue.events
	if len(events) == 0 {
		return never
	}
	for ; queue.orderedCount < len(events); queue.orderedCount++ {
		for index := queue.orderedCount; index > 0 && events[index].isBefore(&events[(index-1)/2]); index = (index - 1) / 2 {
			events[index], events[(index-1)/2] = events[(index-1)/2], events[index]
		}
	}
	return events[0].at
}

// pop moves the event of the preceding getNextTime to first.
func (queue *eventQueue) pop(first *event) {
	events, last, index := queue.events, len(queue.events)-1, 0
	*first = events[0]
	for child := 1; child < last; index, child = child, 2*child+1 {
		if child+1 < last && events[child+1].isBefore(&events[child]) {
			child++
		}
		if !events[child].isBefore(&events[last]) {
			break
		}
		events[index] = events[child]
	}
	events[index] = events[last]
	events[last] = event{}
	queue.events, queue.orderedCount = events[:last], last
	if cap(events) > max(minQueueCapacity, 8*last) {
		queue.events = append(make([]event, 0, 2*last), queue.events...)
	}
}
