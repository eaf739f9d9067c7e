package roster_test

import (
	"testing"

	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
	"treecast/internal/testutil/rostertest"
)

func TestSigningKeyIsLimitedByItsDelegation(t *testing.T) {
	network := rostertest.NewNetwork(t, 4, nil)
	var members []roster.Member
	for index := range roster.Index(4) {
		members = append(members, network.Roster.Member(index))
	}
	valid := roster.NewSigner(network.Operator, keys.NewSigningPrivate([keys.Size]byte{1}), 10)
	extended, substituted, undelegated := valid, valid, valid
	extended.Delegation.MaxSerial++
	substituted.Key = keys.NewSigningPrivate([keys.Size]byte{2})
	undelegated.Key, undelegated.Delegation.Key = substituted.Key, substituted.Key.Public()
	for name, test := range map[string]struct {
		signer  roster.Signer
		serial  uint64
		isValid bool
	}{
		"at the highest serial":    {valid, 10, true},
		"past the highest serial":  {valid, 11, false},
		"with a raised limit":      {extended, 11, false},
		"with another private key": {substituted, 10, false},
		"with an uncertified key":  {undelegated, 10, false},
	} {
		header := network.Roster.Header
		header.Serial = test.serial
		if _, err := test.signer.Sign(header, members); (err == nil) != test.isValid {
			t.Errorf("signing %s: error is %v; expected validity %v", name, err, test.isValid)
		}
	}
}
