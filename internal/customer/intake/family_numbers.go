package intake

import (
	"maps"
	"regexp"
	"slices"
)

// Under a heading such as "Attachments" a number may be an ID, or a count, a flag or a position. An ID belongs with one family,
// where the others recur in many.

var promisesIDs = regexp.MustCompile(`(att|attach|attachment|child|children|parent)s?(doc|document)?(ids?|bates)$`)

// weighNumbers takes the numbers of each such column for relatives, unless they recur so and its heading leaves that open.
func (s *scanner) weighNumbers(byID []uint32) {
	for _, name := range slices.Sorted(maps.Keys(s.others.numbers)) {
		isParted := false
		claims := slices.DeleteFunc(s.others.numbers[name], func(c claim) bool {
			other, found := s.rowOf(byID, c.id)
			isParted = isParted || found && s.family(other) != s.family(c.row)
			return !found
		})
		if isParted && (promisesIDs.MatchString(plainName(name)) || !s.mostRecur(claims)) {
			for _, c := range claims {
				s.others.relatives.add(c)
			}
		}
	}
}

// mostRecur goes only by rows that have others in their families, since attachments that were parted from a mail all name it.
func (s *scanner) mostRecur(claims []claim) bool {
	const leastFamilies = 3
	members := map[uint64]uint32{}
	for _, c := range claims {
		members[s.family(c.row)] = 0
	}
	for row := range s.names.length {
		if n, isClaimant := members[s.family(row)]; isClaimant {
			members[s.family(row)] = n + 1
		}
	}
	claims = slices.DeleteFunc(slices.Clone(claims), func(c claim) bool { return members[s.family(c.row)] < 2 })
	familiesOf, recurring := map[uint64][]uint64{}, 0
	for _, c := range claims {
		if all := familiesOf[c.id]; len(all) < leastFamilies && !slices.Contains(all, s.family(c.row)) {
			familiesOf[c.id] = append(all, s.family(c.row))
		}
	}
	for _, c := range claims {
		if len(familiesOf[c.id]) == leastFamilies {
			recurring++
		}
	}
	return 4*recurring > 3*len(claims)
}
