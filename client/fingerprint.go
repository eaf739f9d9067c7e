package client

import "slices"

// FingerprintSize is the length of a Fingerprint.
const FingerprintSize = 64

// minSimilarityPercent of the bins must agree. journal/beats.md has its error rates.
const minSimilarityPercent = 70

// Fingerprint summarizes the text of a message in bins of one byte, of which 0 is an empty one. Filter.HasFingerprints requests it.
type Fingerprint []byte

// IsSimilar reports whether two texts are identical or nearly so. They can still differ in a decisive word, and
// any member can imitate another's text, so group similar messages instead of discarding them.
func (fingerprint Fingerprint) IsSimilar(other Fingerprint) bool {
	if len(fingerprint) != FingerprintSize || len(other) != FingerprintSize {
		return false
	}
	// An unrelated text exceeds this count early.
	const maxDifferenceCount = FingerprintSize * (100 - minSimilarityPercent) / 100
	equalCount, differenceCount := 0, 0
	for index, value := range fingerprint {
		if value == other[index] {
			equalCount += min(int(value), 1)
		} else if differenceCount++; differenceCount > maxDifferenceCount {
			return false
		}
	}
	return 100*equalCount >= minSimilarityPercent*(equalCount+differenceCount)
}

// maxGroupCount bounds the memory of a Grouper, and the time of AddFingerprint.
const maxGroupCount = 256

// Grouper assigns fingerprints to groups of similar ones. It remembers the 256 most recently used groups. Its zero value is ready for use.
type Grouper struct {
	// groups has the most recently used one first.
	groups []group
	count  int
}

type group struct {
	first Fingerprint
	index int
}

// AddFingerprint returns the index of the group of fingerprint, and whether it has started that group. Indexes count from 0.
func (grouper *Grouper) AddFingerprint(fingerprint Fingerprint) (groupIndex int, isNew bool) {
	position := slices.IndexFunc(grouper.groups, func(candidate group) bool { return candidate.first.IsSimilar(fingerprint) })
	if isNew = position < 0; isNew {
		position = min(len(grouper.groups), maxGroupCount-1)
		grouper.groups = append(grouper.groups[:position], group{fingerprint, grouper.count})
		grouper.count++
	}
	found := grouper.groups[position]
	copy(grouper.groups[1:], grouper.groups[:position])
	grouper.groups[0] = found
	return found.index, isNew
}
