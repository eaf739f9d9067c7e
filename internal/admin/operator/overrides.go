package operator

import (
	"crypto/sha256"
	"fmt"
	"runtime/debug"
	"slices"
	"strings"
	"sync"

	"treecast/internal/format/roster"
)

// An override that was accepted can become invalid or unsafe with the defaults of another release or
// size. It may then neither block a roster nor be signed, so rosters leave it out.

const maxCachedVerdictCount = 1024

// verdictCache holds the results of Network.checkAnonymity, which takes seconds. The
// zero value is empty, and it is safe for concurrent use.
type verdictCache struct {
	mutex              sync.Mutex
	verdictByOverrides map[string]error
}

func (cache *verdictCache) checkOverrides(network Network, overrides []Override, memberCount int) error {
	if network.Overrides = overrides; len(overrides) == 0 {
		return nil
	}
	if err := network.checkPresentSize(memberCount); err != nil {
		return err
	}
	key := network.digestOverrides()
	if key == network.CheckedOverrides {
		return nil
	}
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	verdict, isCached := cache.verdictByOverrides[key]
	if !isCached {
		if cache.verdictByOverrides == nil || len(cache.verdictByOverrides) == maxCachedVerdictCount {
			cache.verdictByOverrides = map[string]error{}
		}
		verdict = network.checkAnonymity()
		cache.verdictByOverrides[key] = verdict
	}
	return verdict
}

// describeBuild includes the defaults, which take too long to compute at each poll of the registry.
var describeBuild = sync.OnceValue(func() string {
	return fmt.Sprintln(fmt.Sprint(debug.ReadBuildInfo()), roster.NewDefaultParameters(roster.MinAnonymousMemberCount), roster.NewDefaultParameters(designMemberCount))
})

// digestOverrides identifies the overrides together with the defaults and the model that judge them.
func (network Network) digestOverrides() string {
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Appendln(nil, network.Overrides, describeBuild())))
}

// selectOverrides returns the overrides that apply among memberCount members. If it leaves
// some out, it also returns an error that names them.
func (cache *verdictCache) selectOverrides(network Network, memberCount int) ([]Override, error) {
	cause := cache.checkOverrides(network, network.Overrides, memberCount)
	if cause == nil {
		return network.Overrides, nil
	}
	selected := findValidSubset(network.Overrides, func(subset []Override) bool {
		return cache.checkOverrides(network, subset, memberCount) == nil
	})
	var resets []string
	for _, override := range network.Overrides {
		if !slices.Contains(selected, override) {
			resets = append(resets, override.Name+"="+defaultValue)
		}
	}
	return selected, fmt.Errorf("rosters have defaults in place of values that were set earlier; "+
		"set others, or run \"treecast operator set %s\". The cause: %w", strings.Join(resets, " "), cause)
}

// findValidSubset omits one override if that suffices, because others may be valid only together.
// Otherwise it keeps each one that is valid with those that it has kept before.
func findValidSubset(overrides []Override, isValid func([]Override) bool) (kept []Override) {
	for index := range overrides {
		if others := slices.Concat(overrides[:index], overrides[index+1:]); isValid(others) {
			return others
		}
	}
	for _, override := range overrides {
		if extended := append(slices.Clone(kept), override); isValid(extended) {
			kept = extended
		}
	}
	return kept
}

// chooseParameters returns the parameters of the roster after newest, which may be nil.
func (operator *Operator) chooseParameters(network Network, memberCount, relayCount int, newest *roster.Roster) (roster.Parameters, error) {
	network.Overrides, _ = operator.verdicts.selectOverrides(network, memberCount)
	parameters, err := network.resolveParameters(memberCount, relayCount)
	if newest != nil {
		// A restored registry may lack the overrides of these fixed parameters.
		parameters.MessageLifetimeHours, parameters.ParityFragments = newest.Parameters.MessageLifetimeHours, newest.Parameters.ParityFragments
	}
	return parameters, err
}
