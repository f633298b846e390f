package matter

import "capline/internal/proto/ident"

// A Mark is something that the records say of one row of a batch.
type Mark uint16

// The marks.
const (
	// Listed documents were last on a record that every profile has, in just the family that they have in the batch.
	Listed Mark = 1 << iota
	// Changed ones had another text there, and Moved ones another parent or family.
	Changed
	Moved
	// Ran tells that some job ran the document, and Made that the last one did so with just the family that it has in the batch.
	Ran
	Made
	// Partial tells that the document's family has further members, or is not one in the batch.
	Partial
	// Torn tells that the batch changes who is in such a family.
	Torn
	// Known tells that the matter has the document.
	Known
	// Revised tells that some record, however old, has it with another text or in another family.
	Revised
)

// A Standing is how a batch's rows stand in their matter.
type Standing struct {
	Marks []Mark
	// Absent counts, for one row of each Partial or Torn family, the members that the batch lacks and that its own name or are named by.
	Absent map[uint32]int
	// LastChange is the latest job that ran or extracted some document otherwise than the batch has it, or zero.
	LastChange ident.Job
}

// Has reports whether a row has any of some marks.
func (s Standing) Has(row uint32, marks Mark) bool { return s.Marks[row]&marks != 0 }

// Judge folds the records of a batch's matter, as far as they concern its rows. Families count only if its function sees them.
func (b *Batch) Judge(links Links) (Standing, error) {
	s := Standing{Marks: make([]Mark, len(b.Names)), Absent: map[uint32]int{}}
	if err := b.noteRunsElsewhere(links.Others, s.Marks); err != nil || len(links.Matter) == 0 {
		return s, err
	}
	before, err := b.fold(links.Matter, &s)
	if err != nil || !b.NeedsFamilies() {
		return s, err
	}
	after := b.kinIndex
	if b.NoTies {
		for row, marks := range s.Marks {
			before.Heads[row] = before.Heads[row] || marks&Known == 0
		}
		after = before.index()
	}
	if err := b.markPartial(links.Matter, after, s); err != nil {
		return s, err
	}
	return s, b.markTorn(links.Matter, before, s)
}

// noteRunsElsewhere is for documents that have their rows in another matter.
func (b *Batch) noteRunsElsewhere(others []Record, marks []Mark) error {
	return b.eachShared(others, func(_ int, r Row, row uint32, isAsHere bool) {
		if r.Role != Left && r.content() == b.contentOf(row) {
			marks[row] |= Ran | markIf(isAsHere, Made)
		}
	})
}

func markIf(is bool, mark Mark) Mark {
	if is {
		return mark
	}
	return 0
}

// eachShared visits the records' rows whose IDs the batch has. isAsHere tells that the two families have the same members and texts.
func (b *Batch) eachShared(records []Record, visit func(record int, r Row, row uint32, isAsHere bool)) error {
	for i, record := range records {
		err := record.eachRow(func(r Row, v version) {
			if row, found := b.byID.find(r.ID); found {
				visit(i, r, row, v == b.versions[b.familyOf[row]])
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// fold returns the ties that the batch's documents had before it.
func (b *Batch) fold(matter []Record, s *Standing) (Kin, error) {
	before := Kin{b.Names, make([]uint64, len(b.Names)), make([]bool, len(b.Names))}
	err := b.eachShared(matter, func(record int, r Row, row uint32, isAsHere bool) {
		marks := s.Marks[row]&^(Changed|Listed) | markIf(r.content() != b.contentOf(row), Changed) | markIf(matter[record].InList && isAsHere, Listed)
		if !matter[record].NoTies || marks&Known == 0 {
			before.Ties[row], before.Heads[row] = r.Tie, r.Heads
			marks = marks&^Moved | markIf(!b.NoTies && !b.hasEnds(row, r.Tie, r.Heads), Moved)
		}
		if r.Role != Left {
			marks = marks&^Made | Ran | markIf(isAsHere, Made)
		}
		if !isAsHere && (r.Role != Left || matter[record].Extracted) {
			s.LastChange = matter[record].Job
		}
		s.Marks[row] = marks | Known | markIf(!isAsHere || marks&Moved != 0, Revised)
	})
	return before, err
}

// absent counts the matter's documents that the batch lacks, by the top of each of its families that they meet.
func (b *Batch) absent(matter []Record, x kinIndex, tops []uint32) (map[uint32]int, error) {
	meeting, mails := map[uint64]Row{}, newMails()
	for i, record := range matter {
		err := record.eachRow(func(r Row, _ version) {
			if record.Extracted {
				mails.see(r, i)
			}
			_, isHere := b.byID.find(r.ID)
			if _, isMeeting := meeting[r.ID]; isHere || isMeeting && record.NoTies {
				return
			}
			delete(meeting, r.ID)
			x.meet(r, func(uint32) {
				meeting[r.ID] = r
				mails.follow(r, i)
			})
		})
		if err != nil {
			return nil, err
		}
	}
	counts := map[uint32]int{}
	for id, r := range meeting {
		if _, hasMail := b.byID.find(r.Within); hasMail && b.Extracted || mails.isGone(id) {
			continue
		}
		counted := map[uint32]bool{}
		x.meet(r, func(row uint32) {
			if !counted[tops[row]] {
				counted[tops[row]] = true
				counts[tops[row]]++
			}
		})
	}
	return counts, nil
}

// markPartial goes by the ties that the batch's documents have once it is submitted.
func (b *Batch) markPartial(matter []Record, after kinIndex, s Standing) error {
	tops := after.tops()
	absent, err := b.absent(matter, after, tops)
	for row, top := range tops {
		if absent[top] > 0 || b.familyOf[row] != b.familyOf[top] {
			s.Marks[top] |= Partial
			s.Marks[row] |= Partial | markIf(s.Marks[row]&Moved != 0, Torn)
		}
	}
	for top, count := range absent {
		s.Absent[top] = count
	}
	return err
}

// markTorn finds the documents that leave a family of which the batch lacks some.
func (b *Batch) markTorn(matter []Record, before Kin, s Standing) error {
	var moved []uint32
	for row, marks := range s.Marks {
		if marks&Moved != 0 {
			moved = append(moved, uint32(row))
		}
	}
	if len(moved) == 0 {
		return nil
	}
	x := before.index()
	tops := x.tops()
	absent, err := b.absent(matter, x, tops)
	for _, row := range moved {
		if count, lacksAny := absent[tops[row]]; lacksAny && !s.Has(row, Torn) {
			s.Marks[row] |= Torn
			s.Absent[row] += count
			absent[tops[row]] = 0 // They are counted once.
		}
	}
	return err
}
