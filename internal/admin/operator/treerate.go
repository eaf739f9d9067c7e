package operator

import (
	"fmt"
	"slices"

	"treecast/internal/format/roster"
)

// SetTreeRate multiplies the named desk's trees per round by rate, from the next roster on.
func (operator *Operator) SetTreeRate(name string, rate int) error {
	if rate < 1 || rate > roster.MaxTreeRate {
		return fmt.Errorf("the tree rate is %d; expected 1 to %d", rate, roster.MaxTreeRate)
	}
	return operator.update(func(registry *registry) error {
		if err := operator.checkIsRecovered(registry, "recover would undo the tree rate"); err != nil {
			return err
		}
		desk, err := registry.getDesk(name)
		if err != nil {
			return err
		}
		desk.ExtraTreeRate = uint8(rate - 1)
		if err := registry.putDesk(desk); err != nil || rate == 1 {
			return err
		}
		// Revoked and invited desks count too, because they can become members at any time.
		desks, err := registry.listDesks()
		if len(slices.DeleteFunc(desks, func(desk *Desk) bool { return desk.ExtraTreeRate == 0 })) > roster.MaxRaisedMemberCount {
			return fmt.Errorf("at most %d desks can have a tree rate above 1; first set another's to 1", roster.MaxRaisedMemberCount)
		}
		return err
	})
}
