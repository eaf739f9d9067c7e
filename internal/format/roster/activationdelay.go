package roster

import "time"

// GetActivationDelay returns the default time from a roster's publication to its activation. A colluding
// neighbor can delay a node's download of a large roster by minutes.
func GetActivationDelay(memberCount int) time.Duration {
	const minLargeRosterSize = 1000
	if memberCount < minLargeRosterSize {
		return 20 * time.Second
	}
	return 15 * time.Minute
}
