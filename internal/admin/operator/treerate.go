package operator

import (
	"errors"
	"fmt"
	"slices"

	"treecast/internal/format/roster"
	"treecast/internal/host/rsatoken"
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
		wasRaised := desk.ExtraTreeRate > 0
		desk.ExtraTreeRate = uint8(rate - 1)
		if err := registry.putDesk(desk); err != nil || rate == 1 {
			return err
		}
		// Revoked and invited desks count too, because they can become members at any time.
		desks, err := registry.listDesks()
		newest, findErr := operator.findNewestRoster()
		maxCount := roster.MaxRaisedMemberCount
		if len(listGrantees(newest)) > 0 {
			maxCount = roster.MinFittingTreeRateCount
		}
		if !wasRaised && len(slices.DeleteFunc(desks, func(desk *Desk) bool { return desk.ExtraTreeRate == 0 })) > maxCount {
			return fmt.Errorf("at most %d desks can have a tree rate above 1; first set another's to 1", maxCount)
		}
		return errors.Join(err, findErr)
	})
}

// omitExcessTreeRates resets the last rates of members that do not fit a roster with header and the
// token keys of issuers, and returns their number. They must not block a revocation.
func omitExcessTreeRates(members []roster.Member, header roster.Header, issuers []roster.Index) (omittedCount int) {
	header.TokenKey.Grants.Count = uint8(len(rsatoken.SelectGrantees(issuers, len(members), func(index roster.Index) roster.Member { return members[index] })))
	freeCount := header.CountFittingTreeRates()
	for index := range members {
		if members[index].ExtraTreeRate == 0 {
			continue
		}
		if freeCount--; freeCount < 0 {
			members[index].ExtraTreeRate = 0
		}
	}
	return max(-freeCount, 0)
}
