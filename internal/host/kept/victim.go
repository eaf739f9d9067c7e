package kept

import (
	"time"

	"treecast/internal/format/clock"
)

// No desk can tell a flood of replies from real ones, but it can confine the flood to its own hours. So the newer half of Replies is
// complete, and the older half is shared equally among the hours of arrival. A chunk of Replies has messages of one hour.

type arrivalHour int64

func getArrivalHour(appendTime clock.Network) arrivalHour {
	return arrivalHour(appendTime / clock.Network(time.Hour))
}

// selectVictim returns the chunk to evict among chunks, which are those of one collection in ascending order.
func selectVictim(chunks []*chunk) *chunk {
	if chunks[0].collection != Replies {
		return chunks[0]
	}
	var totalCost, olderCost int64
	for _, listed := range chunks {
		totalCost += listed.cost
	}
	olderCount, costByHour := 0, map[arrivalHour]int64{}
	for ; 2*olderCost < totalCost; olderCount++ {
		olderCost += chunks[olderCount].cost
		costByHour[chunks[olderCount].hour] += chunks[olderCount].cost
	}
	// The last chunk of the busiest hour goes first, because a flood follows the replies that it is meant to displace.
	victim := chunks[0]
	for _, listed := range chunks[:olderCount] {
		if listed.hour == victim.hour || costByHour[listed.hour] > costByHour[victim.hour] {
			victim = listed
		}
	}
	return victim
}
