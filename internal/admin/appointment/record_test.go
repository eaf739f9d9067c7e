package appointment_test

import (
	"testing"
	"time"

	"treecast/internal/admin/appointment"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/testutil/rostertest"
)

func TestFirstEpochClosesTheHoursBeforeTheLastWeek(t *testing.T) {
	operator, record := rostertest.NewNetwork(t, 4, nil).Operator, appointment.Record(t.TempDir())
	if err := record.CreateFirstEpoch(operator, []appointment.FirstDirectory{{}}); err != nil {
		t.Fatal(err)
	}
	epoch, err := record.ReadFirstEpoch(operator.Public())
	if err != nil {
		t.Fatal(err)
	}
	if openCount := message.GetHour(clock.Network(time.Now().UnixNano())) - epoch.Base.FirstOpenHour; openCount < 7*24 || openCount > 7*24+1 {
		t.Errorf("%d past hours are open; expected those of a week", openCount)
	}
}
