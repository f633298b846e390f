package matter

// A textSearch finds an earlier family in a batch that has other IDs for its members.
type textSearch struct {
	*Batch
	// byText has the members of the families that have more than fewTexts. It is made when it is first needed.
	byText *table
	// counts has the texts of one family, which hasAll was last asked about.
	counts  map[uint64]int
	counted uint32
}

// fewTexts may be in two families by chance, as logos and disclaimers are.
const fewTexts = 5

// findMost returns a row of a family that has most of an earlier one's different texts, and more than a few.
func (s *textSearch) findMost(family []Row) (row uint32, found bool) {
	if len(family) <= fewTexts {
		return 0, false
	}
	if s.byText == nil {
		s.byText = new(newTable(len(s.Names), s.textOf))
		for row := range uint32(len(s.Names)) {
			if len(s.membersWith(row)) > fewTexts {
				s.byText.add(row)
			}
		}
	}
	isSeen, shared, most := map[uint64]bool{}, map[uint32]int{}, 0
	for _, member := range family {
		if isSeen[member.Text] {
			continue
		}
		isSeen[member.Text] = true
		if other, found := s.byText.find(member.Text); found {
			shared[s.familyOf[other]]++
			if count := shared[s.familyOf[other]]; count > most {
				row, most = other, count
			}
		}
	}
	return row, most > fewTexts && 2*most > len(isSeen)
}

// hasAll reports whether a row's family has a member of its own for each text of an earlier one, and some of those are not blank.
func (s *textSearch) hasAll(row uint32, family []Row) bool {
	if s.counts == nil || s.counted != s.familyOf[row] {
		s.counts, s.counted = map[uint64]int{}, s.familyOf[row]
		for _, member := range s.membersWith(row) {
			s.counts[s.textOf(member)]++
		}
	}
	wanted := map[uint64]int{}
	for _, member := range family {
		wanted[member.Text]++
		if wanted[member.Text] > s.counts[member.Text] {
			return false
		}
	}
	return wanted[0] < len(family)
}
