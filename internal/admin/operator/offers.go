package operator

import (
	"treecast/internal/admin/rotation"
	"treecast/internal/format/roster"
)

// applyOffers writes the offered onion keys to their desks and to members, and removes the other offers from batch.
func (registry *registry) applyOffers(batch rotation.Batch, members []roster.Member) error {
	if len(batch) == 0 {
		return nil
	}
	desks, err := registry.listDesks()
	for _, desk := range desks {
		if err == nil && desk.IsRelay() && batch.Apply(desk.Index, &desk.Entry.Keys.Onion) {
			members[desk.Index].Keys.Onion = desk.Entry.Keys.Onion
			err = registry.putDesk(desk)
		} else if desk.Entry != nil {
			delete(batch, desk.Index)
		}
	}
	return err
}
