//go:build !linux

package daemon

import "time"

type sleeper struct{}

func newSleeper() (sleeper, error) { return sleeper{}, nil }

// sleep always yields, so that a busy loop cannot starve the API.
func (sleeper) sleep(duration time.Duration) { time.Sleep(max(duration, time.Microsecond)) }

func (sleeper) close() {}
