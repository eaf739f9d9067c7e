package operator

import (
	"fmt"
	"strings"
	"unicode"

	"github.com/mtibben/confusables"
)

// listSkeletons returns keys of which two names that look alike share one (Unicode TS 39). Letter case changes
// what a character resembles, so one key ignores it before the mapping, and the other after it.
func listSkeletons(name string) [2]string {
	visible := collapseSpaces(strings.Map(func(character rune) rune {
		if unicode.In(character, unicode.Cf, unicode.Variation_Selector, unicode.Other_Default_Ignorable_Code_Point) {
			return -1
		}
		return character
	}, name))
	return [...]string{confusables.Skeleton(foldName(visible)), foldName(confusables.Skeleton(visible))}
}

// reserveName refuses a new or returning desk's name that looks like that of a desk which is not revoked, because readers trust certified names.
func (registry *registry) reserveName(name string) error {
	if registry.namesBySkeleton == nil {
		desks, err := registry.listDesks()
		if err != nil {
			return err
		}
		registry.namesBySkeleton = map[string]string{}
		for _, desk := range desks {
			if !desk.IsRevoked {
				registry.recordSkeletons(desk.Name)
			}
		}
	}
	for _, skeleton := range listSkeletons(name) {
		if other, exists := registry.namesBySkeleton[skeleton]; exists && foldName(other) != foldName(name) {
			return fmt.Errorf("the name %+q looks like that of the desk %+q; choose one that readers can tell apart", name, other)
		}
	}
	registry.recordSkeletons(name)
	return nil
}

func (registry *registry) recordSkeletons(name string) {
	for _, skeleton := range listSkeletons(name) {
		registry.namesBySkeleton[skeleton] = name
	}
}
