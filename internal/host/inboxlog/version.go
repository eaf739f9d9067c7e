package inboxlog

import (
	"cmp"

	"treecast/internal/core/inbox"
	"treecast/internal/format/message"
)

// FindVersion continues after an error, so that the reads of all hours are queued together.
func (log *diskLog) FindVersion(short message.ShortID, firstHour message.Hour) (found inbox.LoggedVersion, firstErr error) {
	for _, hour := range log.listKeyHours(firstHour) {
		position, isLogged, err := log.Find(message.Key{Hour: hour, Short: short})
		if firstErr = cmp.Or(firstErr, err); !isLogged {
			continue
		}
		if found = (inbox.LoggedVersion{IsLogged: true, Hour: hour, Position: position}); position >= log.Start() {
			return found, nil
		}
	}
	return found, firstErr
}

// listKeyHours returns the hours from firstHour on that have keys.
func (log *diskLog) listKeyHours(firstHour message.Hour) (hours []message.Hour) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	for hour := range log.recentKeys {
		if hour >= firstHour {
			hours = append(hours, hour)
		}
	}
	for hour := range log.keyFiles {
		if hour >= firstHour && log.recentKeys[hour] == nil {
			hours = append(hours, hour)
		}
	}
	return hours
}
