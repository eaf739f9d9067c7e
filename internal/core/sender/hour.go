package sender

import (
	"time"

	"treecast/internal/core/outbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
)

// A message whose hour has passed shows that it has waited, and colluders see which desks have
// just returned from an outage. So the hour is postdated, which hides most short outages. A message
// whose hour has passed all the same is deferred for longer (deferral.go), and is then renewed (renew.go, journal/signed-hour.md).

// maxPostdating leaves 5 minutes of the hour by which an inbox lets a message be ahead.
const maxPostdating = 55 * time.Minute

// drawHour returns the hour to sign at now.
func (env *environment) drawHour(now clock.Network) message.Hour {
	return message.GetHour(now.Add(time.Duration(env.random.Int64N(int64(maxPostdating)))))
}

// selectHour is drawHour for a new message. It ignores a seed whose time no repeat can have, as after a step of the clock.
func (env *environment) selectHour(now clock.Network, seed *outbox.Seed) message.Hour {
	if seed == nil || now.Sub(seed.Time).Abs() > outbox.AcceptedReceiptLifetime {
		return env.drawHour(now)
	}
	return message.GetHour(seed.Time.Add(time.Duration(seed.PostdatingDraw % uint64(maxPostdating))))
}

func (t *tip) hasPassedHour() bool {
	return t.Message.Hour() < message.GetHour(t.readyAt.Network)
}
