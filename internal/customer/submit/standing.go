package submit

import (
	"cmp"
	"context"
	"runtime/debug"
	"slices"

	"capline/internal/customer/intake"
	"capline/internal/customer/matter"
	"capline/internal/customer/sent"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

// A standing is how the input relates to the matters that are on record.
type standing struct {
	matter.Standing
	membership
	links matter.Links
	said  matter.Answers
	// own is the input's record, with no roles.
	own matter.Record
	// recorded has each job whose list the book had, and whether its record was read. isDamaged tells that some could not be.
	recorded  map[ident.Job]bool
	isDamaged bool
	// stray and regrouped are causes of a Refusal for a new job, or nil.
	stray, regrouped Event
}

// surveyMatter is survey, with a row taken for a copy if what an earlier job made of it no longer holds.
// The records are folded first, so that their memory is free again for the index.
func (s *submission) surveyMatter(ctx context.Context, w Wish, spool *matter.Spool) (*History, error) {
	if err := cmp.Or(matter.CatchUp(ctx, s.book), ctx.Err()); err != nil {
		return nil, err
	}
	if err := s.assess(ctx, spool); err != nil {
		return nil, err
	}
	if s.scanned.Documents >= manyDocuments {
		debug.FreeOSMemory()
	}
	s.index = sent.NewIndex(sent.SourceOf(s.scanned))
	h, err := s.survey(ctx, w)
	if err == nil && (s.standing.isDamaged || len(s.standing.recorded) != len(s.book.Lists())) { // The survey has fetched it again, or does without.
		err = s.assess(ctx, spool)
		for _, j := range h.Jobs {
			j.IsOutside = s.isOutside(j)
		}
	}
	if err != nil {
		return nil, err
	}
	s.older = slices.DeleteFunc(s.older, func(l olderList) bool { return s.standing.recorded[l.Job] })
	if s.Matter != "" {
		if err := s.findChanged(h); err != nil {
			return nil, err
		}
		s.findReusedIDs(h)
		s.markOutsiders(h)
	}
	lacksRows := slices.Contains(s.standing.hasRow, false)
	movesAny := s.Matter != "" && s.standing.firstMoved() >= 0
	for _, j := range h.Jobs {
		j.IsSuperseded = lacksRows || movesAny || s.book.Age(s.standing.LastChange) > s.book.Age(j.Job)
	}
	if s.OnlyNew {
		err = s.markStale(ctx, h)
		s.markMoved(h)
	}
	return h, err
}

func (s *submission) assess(ctx context.Context, spool *matter.Spool) (err error) {
	st := &standing{recorded: map[ident.Job]bool{}}
	s.standing = st
	st.said.Same, err = s.SameMatters(s.book.Jobs())
	if err != nil {
		return err
	}
	st.said.Other, err = s.OtherMatters(s.book.Jobs())
	if err != nil {
		return err
	}
	records, err := s.records(spool)
	if err == nil {
		err = s.findMembership(records)
	}
	if err == nil {
		err = s.checkNames(ctx)
	}
	if err != nil {
		return err
	}
	batch, err := batchOf(ctx, s.scanned, s.NoFamilies)
	if err != nil {
		return err
	}
	batch.Name = s.Matter
	st.links, err = batch.Link(records, st.said, func(r matter.Record) (bool, error) { return matter.IsVoid(ctx, s.book, r) })
	if err != nil {
		return err
	}
	if err := s.noteLinks(batch); err != nil {
		return err
	}
	st.Standing, err = batch.Judge(st.links)
	if err != nil {
		return err
	}
	st.own, err = spool.Hold(batch.Record())
	return err
}

// records returns those of all jobs, oldest first.
func (s *submission) records(spool *matter.Spool) (records []matter.Record, _ error) {
	for _, l := range s.book.Lists() {
		r, found, err := matter.OfList(l)
		switch {
		case api.CodeOf(err) == api.Damaged:
			s.standing.isDamaged = true
		case err != nil:
			return nil, err
		case !found:
			r, found = s.recordInFolder(l, spool)
		}
		s.standing.recorded[l.Job] = found
		if found {
			records = append(records, r)
		}
	}
	return records, nil
}

// recordInFolder is for a job of an earlier release. That takes a pass over its folder, so a function that sees
// each document alone asks only those that can have changed a text. A damaged folder tells as little as none.
func (s *submission) recordInFolder(l sent.List, spool *matter.Spool) (r matter.Record, found bool) {
	local, _ := s.folderOf(l.Job)
	if local == nil || l.Kept == 0 && !s.scanned.FamiliesMatter() && s.Matter == "" {
		return r, false
	}
	if r, found, _ = local.Listing().RecordOfRows(); !found {
		return r, false
	}
	r, err := spool.Hold(r)
	return r, err == nil
}

func batchOf(ctx context.Context, in *intake.Input, noFamilies bool) (*matter.Batch, error) {
	names, ties, byParent, err := in.Ties(ctx)
	if err != nil {
		return nil, err
	}
	heads := make([]bool, len(ties))
	for row, tie := range ties {
		heads[row] = byParent || tie == 0
	}
	header := matter.Header{SeesFamilies: in.FamiliesMatter(), NoTies: !in.HasFamilyColumn && in.CountFamilies() == len(ties), Extracted: in.IsExtracted(), Alone: noFamilies}
	return matter.NewBatch(in, matter.Kin{Names: names, Ties: ties, Heads: heads}, header), nil
}

func (st *standing) any(rows []uint32, marks matter.Mark) bool {
	return slices.ContainsFunc(rows, func(row uint32) bool { return st.Has(row, marks) })
}

// markStale gives the likeness of a copy, which runs on this machine, to the rows that would be left out though they
// are changed back, or though their family was never run as it is now. The rest of a family runs beside those.
func (s *submission) markStale(ctx context.Context, h *History) error {
	st := s.standing
	for row, like := range h.Likeness {
		if like >= sent.Kept && st.Has(uint32(row), matter.Changed|matter.Torn) {
			h.Likeness[row] = sent.Copy
		}
	}
	if !st.own.NeedsFamilies() {
		s.markReattached(h)
		return nil
	}
	var stale, unknown [][]uint32
	for family := range s.scanned.CountFamilies() {
		rows := s.scanned.Members(family)
		switch {
		case slices.ContainsFunc(rows, func(row uint32) bool { return h.Likeness[row] < sent.Kept }):
			for _, row := range rows {
				if h.Likeness[row] >= sent.Kept && s.isOfOtherMatter(row) {
					h.Likeness[row] = sent.Copy
				}
			}
		case st.any(rows, matter.Partial), !s.scanned.FitsAGroup(rows):
		case slices.ContainsFunc(rows, func(row uint32) bool { return st.Has(row, matter.Ran) && !st.Has(row, matter.Made) }):
			stale = append(stale, rows)
		case len(rows) > 1 && !st.any(rows, matter.Made):
			unknown = append(unknown, rows)
		}
	}
	unmade, err := s.neverRunWhole(unknown)
	for _, rows := range append(stale, unmade...) {
		hasMoved := st.any(rows, matter.Moved)
		for _, row := range rows {
			if !hasMoved || st.Has(row, matter.Moved) {
				h.Likeness[row] = sent.Copy
			}
		}
	}
	return cmp.Or(err, ctx.Err())
}

// markReattached runs a mail again that has lost or regained an attachment, if the batch would otherwise get no job, and so no record of that.
func (s *submission) markReattached(h *History) {
	if !s.scanned.IsExtracted() || h.Count(sent.New)+h.Count(sent.Copy) > 0 {
		return
	}
	for family := range s.scanned.CountFamilies() {
		first := s.scanned.Members(family)[0]
		if s.standing.Has(first, matter.Known) && !s.standing.Has(first, matter.Listed) && h.Likeness[first] >= sent.Kept {
			h.Likeness[first] = sent.Copy
		}
	}
}

// markMoved runs a document again that has another family, if the batch would otherwise get no job, and so no record of that.
func (s *submission) markMoved(h *History) {
	row := s.standing.firstMoved()
	if row >= 0 && (s.Matter != "" || s.standing.own.NeedsFamilies()) && h.Count(sent.New)+h.Count(sent.Copy) == 0 && h.Likeness[row] >= sent.Kept {
		h.Likeness[row] = sent.Copy
	}
}

// firstMoved is -1 if no row is.
func (st *standing) firstMoved() int {
	return slices.IndexFunc(st.Marks, func(m matter.Mark) bool { return m&matter.Moved != 0 })
}

// isOfOtherMatter reports whether a document has its row only in another matter, where no record of this batch can take its place.
func (s *submission) isOfOtherMatter(row uint32) bool {
	st := s.standing
	isDisowned := func(l olderList) bool { return l.hasRow(row) && slices.Contains(st.said.Other, l.Job) }
	return !st.Has(row, matter.Known) && (st.Has(row, matter.Ran) || slices.ContainsFunc(s.older, isDisowned))
}

func runsAny(rows []uint32, fates []sent.Fate) bool {
	return slices.ContainsFunc(rows, func(row uint32) bool { return fates[row] != sent.Leave })
}

// checkFamiliesAreWhole refuses to run or to change a family without all of its members, if the function would see them together.
// Such rows could never be mended, since the job's input lacks the others. It asks wherever that depends on which matter the input is of.
func (s *submission) checkFamiliesAreWhole(ctx context.Context, h *History, fates []sent.Fate) error {
	st := s.standing
	parted, asked := Parted{Jobs: st.links.Latest}, MayBeParted{}
	for family := range s.scanned.CountFamilies() {
		if rows := s.scanned.Members(family); st.any(rows, matter.Torn) || st.any(rows, matter.Partial) && runsAny(rows, fates) {
			parted.add(rows[0])
			for _, row := range rows {
				parted.Absent += st.Absent[row]
			}
		}
	}
	if parted.Families == 0 {
		parted.Jobs = nil
	}
	for _, c := range st.links.Collisions {
		if c.Matters {
			asked.add(c.Job, c.Row)
		}
	}
	if err := s.checkOlderFamilies(ctx, h, fates, &parted, &asked); err != nil {
		return err
	}
	switch {
	case len(asked.Jobs) > 0:
		return &Refusal{asked}
	case parted.Families > 0:
		return &Refusal{parted}
	case st.regrouped != nil:
		return &Refusal{st.regrouped}
	}
	return nil
}

func (p *Parted) add(row uint32) {
	if p.Families == 0 {
		p.Row = row
	}
	p.Families++
}

func (p *MayBeParted) add(job ident.Job, row uint32) {
	if len(p.Jobs) == 0 {
		p.Row = row
	}
	p.Jobs = append(p.Jobs, job)
}

// record returns what the job's list will say of its rows. It leaves out the families that are not run, and are on record just so.
// One that was ever otherwise stays in, since the batch that changed it may yet be taken back, and its record with it.
func (s *submission) record() matter.Record {
	st, r := s.standing, s.standing.own
	r.Job, r.Same = s.outcome.Job.ID(), slices.Concat(st.named, s.olderOfMatter(s.arranged.fates))
	for _, earlier := range st.links.Matter {
		r.Same = append(r.Same, earlier.Job)
	}
	for _, c := range st.links.Collisions {
		if s.Matter == "" && st.foreign[c.Job] == "" { // Otherwise a name is the answer.
			r.Unasked = append(r.Unasked, c.Job)
		}
	}
	for _, job := range st.said.Other {
		if s.Matter != "" && st.foreign[job] == "" && !slices.Contains(st.disowned, job) {
			r.Other = append(r.Other, job)
		}
	}
	r.Families = func(visit func([]matter.Row)) error {
		number := 0
		return st.own.Families(func(family []matter.Row) {
			isNews := false
			for i, row := range s.scanned.Members(number) {
				family[i].Role = s.arranged.roleOf(row)
				isNews = isNews || family[i].Role != matter.Left || !st.Has(row, matter.Listed) || st.Has(row, matter.Revised)
			}
			number++
			if isNews {
				visit(family)
			}
		})
	}
	return r
}

func (r *Arrangement) roleOf(row uint32) matter.Role {
	if r.beside[row] {
		return matter.Beside
	}
	return [...]matter.Role{sent.Send: matter.Sent, sent.Keep: matter.Kept, sent.Leave: matter.Left}[r.fates[row]]
}
