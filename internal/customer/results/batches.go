package results

import (
	"bytes"
	"context"
	"encoding/json"
	"slices"
	"strings"

	"capline/internal/base/words"
	"capline/internal/customer/intake"
	"capline/internal/customer/jobdir"
	"capline/internal/customer/matter"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/worker/function"
)

// Batches are jobs whose rows are read together. A row that was not made from its family's present members and texts
// takes the record of a batch that ran the family as it is now, and is otherwise Outdated. A document to which a later batch gave a new row has only that.
type Batches struct {
	// Renewed counts the rows that have changed so.
	Renewed int

	// all are in the order in which they were named.
	all []*batch
	// areMatter tells that they were asked for together, or by their matter's name. Otherwise a job has all of its own rows.
	areMatter bool
	// again has the documents that were run beside their families, by their IDs' digests. That of the batch that was named last comes first.
	again map[uint64][]*runAgain
	// lastGroup has the rows of the group that was last read, whose documents mostly come together.
	lastGroup *keptGroup
	lastRows  []row
}

type batch struct {
	job    *jobdir.Job
	upload ident.Job
	// seesFamilies tells that the function of the job, or of one that it completes, does not declare "each".
	seesFamilies bool
	// matter is the same for batches of one, and zero for a job that stands alone.
	matter  int
	present *matter.Present
	// outdated and replaced have digests of IDs. The latter have their rows in later batches too.
	outdated, replaced map[uint64]bool
}

// A keptGroup is read only when it is needed, since its records may be large.
type keptGroup struct {
	jobdir.Group
	*batch
	// runs are the job's own and those that it completes, the oldest first.
	runs []*run
}

// A runAgain is a document of a keptGroup that has its row in an earlier job.
type runAgain struct {
	group *keptGroup
	index int
	// isRead tells that its row has been.
	isRead bool
}

// BatchesOf finds how some jobs' rows stand in their matters, whichever profile sent the other batches.
// A job that is read alone, and whose function sees each document alone, has just its own rows.
func (rd *Reader) BatchesOf(ctx context.Context, jobs []*jobdir.Job) (*Batches, error) {
	bs := &Batches{again: map[uint64][]*runAgain{}, areMatter: len(jobs) > 1 || ctx.Value(byNameKey{}) != nil}
	for _, j := range jobs {
		sees, err := seesFamilies(ctx, j)
		if err != nil {
			return nil, err
		}
		bs.all = append(bs.all, &batch{job: j, upload: j.Input().ID(), seesFamilies: sees})
	}
	if !bs.areMatter && (!bs.all[0].seesFamilies || jobs[0].Input().Record().NoFamilies) {
		return bs, nil
	}
	if err := rd.findMatters(ctx, jobs, bs.all); err != nil {
		return nil, err
	}
	for _, b := range slices.Backward(bs.all) {
		if err := bs.addRunsAgain(b); err != nil {
			return nil, err
		}
	}
	return bs, nil
}

func seesFamilies(ctx context.Context, j *jobdir.Job) (bool, error) {
	for run := j; run != nil; run = run.Completes() {
		program, err := run.Code().Program(ctx)
		if err != nil || function.SeesGroups(program) {
			return err == nil, err
		}
	}
	return false, nil
}

// checkWhole refuses to finish a job with a function that sees families, if its own does not and it has only a part of some that would run.
// Nothing would later tell that those rows depend on the other members.
func (rd *Reader) checkWhole(ctx context.Context, j *jobdir.Job, next function.Program, rows standing) error {
	if sees, err := seesFamilies(ctx, j); err != nil || sees || !function.SeesGroups(next) {
		return err
	}
	b := &batch{job: j, upload: j.Input().ID(), seesFamilies: true}
	if err := rd.findMatters(ctx, []*jobdir.Job{j}, []*batch{b}); err != nil || len(b.outdated) == 0 {
		return err
	}
	_, err := rows.eachLacking(ctx, func(_ context.Context, o outcome) error {
		for _, id := range o.IDs {
			if b.outdated[b.digestOf(id)] {
				return api.Errorf(api.Refused, "this function sees a family whole, and another batch may have other members or texts of that of document %q: "+
					"`capline rerun %s --failed` with this function takes that into account, and can be finished", id, words.ShortID(j.ID()))
			}
		}
		return nil
	})
	return err
}

func (rd *Reader) findMatters(ctx context.Context, jobs []*jobdir.Job, all []*batch) error {
	spool := &matter.Spool{Dir: jobs[0].Dir()}
	defer spool.Close()
	a, err := rd.archiveOf(ctx, jobs, spool)
	if err != nil {
		return err
	}
	areOne := ctx.Value(oneMatterKey{}) != nil
	for number, records := range a.matters(all, areOne) {
		own := slices.DeleteFunc(slices.Clone(all), func(b *batch) bool { return !matter.Has(records, b.upload) })
		if len(own) == 0 {
			continue
		}
		oneEach := areOne || matter.NameOf(records) != ""
		if records, err = a.live(ctx, records, own); err == nil {
			err = a.judge(records, own, number+1, oneEach)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// judge takes the batches of one matter. With oneEach, an ID has only its latest row among them.
func (a archive) judge(records []matter.Record, batches []*batch, number int, oneEach bool) error {
	if len(records) == 1 && !slices.ContainsFunc(batches, func(b *batch) bool { return b.upload != records[0].Job }) {
		return nil
	}
	present, err := matter.Fold(records)
	if err != nil {
		return err
	}
	read := slices.DeleteFunc(slices.Clone(records), func(r matter.Record) bool {
		return !slices.ContainsFunc(batches, func(b *batch) bool { return b.upload == r.Job })
	})
	for _, b := range batches {
		b.matter, b.present = number, present
		own := slices.IndexFunc(records, func(r matter.Record) bool { return r.Job == b.upload })
		if own >= 0 {
			b.outdated, err = present.Outdated(records[own], b.seesFamilies)
		} else if b.seesFamilies {
			b.outdated, err = matter.RunAgain(records, b.upload)
		}
		if err != nil {
			return err
		}
		if oneEach && !slices.ContainsFunc(read, func(r matter.Record) bool { return r.Job == b.upload }) {
			read = append(read, b.recordOfIDs())
		}
	}
	a.sortByAge(read)
	replaced, err := matter.Replaced(read, oneEach)
	for _, b := range batches {
		b.replaced = replaced[b.upload]
	}
	return err
}

// recordOfIDs stands in for the record that a program's job lacks. It tells only which documents have rows there.
func (b *batch) recordOfIDs() matter.Record {
	return matter.Record{Job: b.upload, Families: func(visit func([]matter.Row)) error {
		take := func(g jobdir.Group) {
			for i, id := range g.IDs {
				visit([]matter.Row{{ID: b.digestOf(id), Role: g.RoleOf(i)}})
			}
		}
		for g, err := range b.job.Contents().GroupsSoFar() {
			if err != nil {
				return err
			}
			take(g)
		}
		kept, err := b.job.Contents().KeptGroups(nil)
		for _, g := range kept {
			take(g)
		}
		return err
	}}
}

func (bs *Batches) addRunsAgain(b *batch) error {
	groups, err := b.job.Contents().KeptGroups(nil)
	groups = slices.DeleteFunc(groups, func(g jobdir.Group) bool { return len(g.Beside) == 0 })
	if err != nil || len(groups) == 0 {
		return err
	}
	var runs []*run
	for each := b.job; each != nil; each = each.Completes() {
		r, err := runInFolder(each)
		if err != nil {
			return err
		}
		runs = slices.Insert(runs, 0, r)
	}
	for _, g := range groups {
		group := &keptGroup{g, b, runs}
		for _, i := range g.Beside {
			id := b.digestOf(g.IDs[i])
			bs.again[id] = append(bs.again[id], &runAgain{group: group, index: i})
		}
	}
	return nil
}

// digestOf is as the records have it. They know a file by all of its name, and a row by its ID without the spaces around it.
func (b *batch) digestOf(id string) uint64 {
	exact, trimmed := intake.DigestOfID([]byte(id)), strings.TrimSpace(id)
	if trimmed == id || b.present != nil && b.present.Has(exact) {
		return exact
	}
	return intake.DigestOfID([]byte(trimmed))
}

// Families returns a function that names a document's present family, which need not be that of the batch which has its row.
// It takes that batch's place among the jobs. origins has each job's.
func (bs *Batches) Families(origins []jobdir.Origin) func(at int, id string) string {
	places := map[ident.Job]int{}
	for at, b := range bs.all {
		places[b.upload] = at
	}
	return func(at int, id string) string {
		if b := bs.all[at]; b.present != nil {
			upload, hasLeft := b.present.PlacedBy(b.digestOf(id))
			if latest, isRead := places[upload]; isRead && (hasLeft || origins[latest].FamilyOf(id) != "") {
				at = latest
			}
		}
		return origins[at].DistinctFamilyOf(id)
	}
}

// Missed counts the documents whose rows may have changed, and are in none of the jobs that have been read.
func (bs *Batches) Missed() (count int) {
	for _, all := range bs.again {
		if all[0].group.seesFamilies && !all[0].isRead {
			count++
		}
	}
	return count
}

// changesRows is false if every row of a job is its own.
func (bs *Batches) changesRows(j *jobdir.Job) bool {
	b := bs.of(j)
	return len(b.outdated)+len(b.replaced) > 0
}

func (bs *Batches) of(j *jobdir.Job) *batch {
	return bs.all[slices.IndexFunc(bs.all, func(b *batch) bool { return b.job == j })]
}

// updating returns a function that shows each of a job's outcomes to visit once it is up to date.
func (bs *Batches) updating(ctx context.Context, j *jobdir.Job, visit func(outcome) error) func(outcome) error {
	return func(o outcome) error {
		if err := bs.update(ctx, j, &o); err != nil {
			return err
		}
		return visit(o)
	}
}

// update brings one of a job's outcomes up to date.
func (bs *Batches) update(ctx context.Context, j *jobdir.Job, o *outcome) error {
	b := bs.of(j)
	if b.matter == 0 {
		return nil
	}
	for i, id := range o.IDs {
		own, digest := &o.rows[i], b.digestOf(id)
		if own.state == elsewhere {
			continue
		}
		var later []*runAgain
		for _, d := range bs.again[digest] {
			if d.group.matter == b.matter && d.group.upload != b.upload {
				d.isRead = true
				if !d.group.outdated[digest] {
					later = append(later, d)
				}
			}
		}
		isOutdated := b.outdated[digest]
		if b.replaced[digest] || bs.areMatter && b.present.IsGone(digest) {
			*own = row{state: elsewhere}
			continue
		}
		if own.state == Unreadable { // It has a problem already, and no record.
			continue
		}
		if b.seesFamilies && (isOutdated || !own.isSound()) {
			isRenewed, err := bs.renew(ctx, b, own, later)
			if err != nil {
				return err
			}
			isOutdated = isOutdated && !isRenewed
		}
		if isOutdated && own.isSound() {
			own.state = Outdated
		}
	}
	return nil
}

// renew lets a record of the present family take a row's place, if it is sound and by the same function.
func (bs *Batches) renew(ctx context.Context, b *batch, own *row, later []*runAgain) (found bool, _ error) {
	for _, d := range later {
		if err := bs.read(ctx, d.group); err != nil {
			return false, err
		}
		made := bs.lastRows[d.index]
		if !made.isSound() || made.by == nil || !made.by.isSameFunction(own.by) && !made.by.isSameFunction(makerOf(b.job)) {
			continue
		}
		if !own.isSound() || !isSameRecord(own.Record, made.Record) {
			*own = made
			bs.Renewed++
		}
		return true, nil
	}
	return false, nil
}

func (bs *Batches) read(ctx context.Context, group *keptGroup) error {
	if bs.lastGroup == group {
		return nil
	}
	var earlier *outcome
	for _, r := range group.runs {
		o, err := r.outcome(ctx, group.Group, nil, earlier)
		if err != nil {
			return err
		}
		earlier = &o
	}
	bs.lastGroup, bs.lastRows = group, earlier.whole().rows
	return nil
}

// isSameRecord compares fields as a folder saves them, since that respells their JSON.
func isSameRecord(a, b function.Record) bool {
	return a.Label == b.Label && slices.EqualFunc(a.Fields, b.Fields, func(x, y function.Field) bool {
		one, err := json.Marshal(x)
		other, _ := json.Marshal(y) // It is then nil, and differs.
		return err == nil && bytes.Equal(one, other)
	})
}
