package directory_test

import (
	"slices"
	"testing"
	"time"

	"treecast/internal/format/chain"
	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
)

func (c *cluster) newSigner(maxSerial uint64) roster.Signer {
	return roster.NewSigner(c.Operator, keys.NewSigningPrivate([keys.Size]byte{byte(maxSerial)}), maxSerial)
}

func newVersion(id byte, serial uint64) chain.RegistryVersion {
	return chain.RegistryVersion{ID: [16]byte{id}, Serial: serial}
}

func (c *cluster) checkRegistry(expected chain.RegistryVersion) {
	c.Helper()
	c.runFor(2 * time.Second)
	for _, h := range c.hosts {
		if actual := h.GetStatus().Registry; actual == nil || *actual != expected {
			c.Fatalf("directory %d has version %v; expected %v", h.self, actual, expected)
		}
	}
}

func TestOnlyOneOfTwoConcurrentRegistryChangesIsListed(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{directoryCount: 4})
	c.runFor(5 * time.Second)
	var proposed []chain.RegistryVersion
	for index, h := range c.hosts {
		proposed = append(proposed, newVersion(byte(1+index), 1))
		h.ProposeRegistryChange(c.getInstant(h), chain.SignRegistryChange(c.newSigner(9), chain.RegistryVersion{}, proposed[index], 0))
	}
	c.runUntil(2*time.Second, "a checkpoint has a change", func() bool { return slices.Contains(proposed, c.head.Registry) })
	listed := c.head.Registry
	c.checkRegistry(listed)
	c.signEpoch(c.head, chain.IndexInherited, c.hosts)
	c.checkRegistry(listed)
}

func TestRegistryChangeNeedsThePreviousVersionAndAValidKey(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{directoryCount: 4})
	c.runFor(5 * time.Second)
	oldKey, newKey := c.newSigner(9), c.newSigner(19)
	foreignKey := roster.NewSigner(keys.NewOperatorPrivate([keys.Size]byte{7}), oldKey.Key, 9)
	undelegatedKey := roster.Signer{Delegation: oldKey.Delegation, Key: newKey.Key}
	var zero chain.RegistryVersion
	first, recovered := newVersion(1, 5), newVersion(3, 10)
	for _, step := range []struct {
		description string
		change      *chain.RegistryChange
		expected    chain.RegistryVersion
	}{
		{"first", chain.SignRegistryChange(oldKey, zero, first, 0), first},
		{"stale", chain.SignRegistryChange(oldKey, zero, newVersion(2, 6), 0), first},
		{"stale with a new key", chain.SignRegistryChange(newKey, zero, recovered, 0), first},
		{"another operator", chain.SignRegistryChange(foreignKey, first, newVersion(2, 6), 0), first},
		{"undelegated key", chain.SignRegistryChange(undelegatedKey, first, newVersion(2, 6), 0), first},
		{"lower serial", chain.SignRegistryChange(oldKey, first, newVersion(2, 4), 0), first},
		{"serial above the key's range", chain.SignRegistryChange(oldKey, first, newVersion(2, 10), 0), first},
		{"recovery with a new key", chain.SignRegistryChange(newKey, zero, recovered, 10), recovered},
		{"retired key", chain.SignRegistryChange(oldKey, recovered, newVersion(4, 9), 0), recovered},
		{"second recovery in that range", chain.SignRegistryChange(newKey, zero, newVersion(4, 10), 10), recovered},
	} {
		t.Log(step.description)
		c.hosts[0].ProposeRegistryChange(c.getInstant(c.hosts[0]), step.change)
		c.checkRegistry(step.expected)
	}
}

func TestHaltedChainOrdersRegistryChanges(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{directoryCount: 4})
	c.confirmingShare = 0.45
	c.runFor(70 * time.Second)
	halted, next := c.head, newVersion(1, 2)
	c.hosts[0].ProposeRegistryChange(c.getInstant(c.hosts[0]), chain.SignRegistryChange(c.newSigner(9), halted.Registry, next, 0))
	c.checkRegistry(next)
	for _, h := range c.hosts {
		c.restartHost(h)
	}
	if c.checkRegistry(next); c.head != halted {
		t.Fatalf("the head has height %d; expected a halt at %d", c.head.Height, halted.Height)
	}
	c.confirmingShare = 0.7
	c.runUntil(6*time.Second, "a checkpoint has the change", func() bool { return c.head.Registry == next })
}
