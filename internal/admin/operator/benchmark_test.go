package operator

import (
	"errors"
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"

	"treecast/internal/admin/enrollment"
	"treecast/internal/admin/rotation"
	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
)

// BenchmarkLargeNetwork times each operation with designMemberCount desks. It sends nothing.
func BenchmarkLargeNetwork(b *testing.B) {
	var sheet strings.Builder
	sheet.WriteString("name;email\n")
	for index := range designMemberCount {
		fmt.Fprintf(&sheet, "Desk %d;desk%[1]d@example.org\n", index*7919%designMemberCount)
	}
	var operator *Operator
	runStep := func(name string, step func() error) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if err := step(); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
	runStep("Import", func() error {
		operator = New(b.TempDir())
		_, createErr := operator.Create(Addresses{Directory: testDirectoryAddress})
		invitees, _, parseErr := ParseInvitees(strings.NewReader(sheet.String()))
		results, err := operator.InviteList(invitees, time.Hour, false)
		return errors.Join(createErr, parseErr, err, operator.ConfirmPrinted(results))
	})
	if err := operator.update(func(registry *registry) error {
		desks, err := registry.listDesks()
		for index, desk := range desks {
			if !desk.isDirectory() {
				desk.Entry = &Entry{Keys: enrollment.MemberKeys{Identity: drawSeed()}, Address: netip.AddrPortFrom(testDeskIP, uint16(index+1))}
				desk.Index, registry.MemberCount = roster.Index(registry.MemberCount), registry.MemberCount+1
				err = errors.Join(err, registry.claimEntry(desk, *desk.Entry), registry.putDesk(desk))
			}
		}
		return err
	}); err != nil {
		b.Fatal(err)
	}
	runStep("RotateJoinAndCheckIn", func() error {
		issued, err := operator.Rotate("Desk 1", time.Hour)
		if err != nil {
			return err
		}
		request := enrollment.JoinRequest{Secret: issued.Invitation.Secret, Keys: enrollment.MemberKeys(keys.NewMemberPrivate(drawSeed()).Public())}
		_, joinErr := operator.join(b.Context(), request, testDeskIP, nil)
		_, err = operator.checkIn(request.Keys.Identity)
		return errors.Join(joinErr, err)
	})
	runStep("CheckAllRecords", func() error {
		_, err := New(operator.path).ReadNetwork()
		return err
	})
	rate := 100
	runStep("SetAndPublish", func() error {
		rate++
		setErr := operator.SetParameters([]Override{{"max_broadcast_rate", fmt.Sprint(rate)}})
		_, err := operator.publish(time.Now(), 0, &rotation.Queue{}, skipListing)
		return errors.Join(setErr, err)
	})
}
