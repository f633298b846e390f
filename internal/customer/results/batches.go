package results

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"slices"

	"capline/internal/customer/intake"
	"capline/internal/customer/jobdir"
	"capline/internal/customer/roll"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/worker/function"
)

// Batches are jobs whose rows are read together. One that adds to an earlier one's family runs that family whole, and the
// records that it so makes take the place of the earlier rows, which were made without the new members.
type Batches struct {
	// Renewed counts the rows that have changed so.
	Renewed int

	lists api.ListIndex
	// again has the documents that were run beside their families by their IDs' digests, the latest first.
	again map[uint64][]*runAgain
	// lastGroup has the rows of the group that was last read, whose documents mostly come together.
	lastGroup *keptGroup
	lastRows  []row
	// lastShares tell how much it has of the families that each run knows.
	lastShares map[*run][]share
}

// A keptGroup is read only when it is needed, since its records may be large.
type keptGroup struct {
	jobdir.Group
	// runs are the job's own and those that it completes, the oldest first.
	runs []*run
	// seesFamilies tells that the job's function does not declare "each".
	seesFamilies bool
}

// A runAgain is a document of a keptGroup that has its row in an earlier job.
type runAgain struct {
	group *keptGroup
	index int
	// age is its upload's, and text is as in its stamp.
	age  int
	text uint64
	// rowIn has the uploads that submit knew to have a row for it. If the folder does not tell, age and text must.
	rowIn []ident.Job
	// isMissed tells that its family counts for the function, and that its row has not been read.
	isMissed bool
}

// BatchesOf finds the documents that some jobs ran again.
func (rd *Reader) BatchesOf(ctx context.Context, jobs []*jobdir.Job) (*Batches, error) {
	b := &Batches{again: map[uint64][]*runAgain{}}
	for _, j := range slices.Backward(jobs) { // Of two runs of one upload, that which is named last counts.
		groups, err := j.KeptGroups(nil)
		if err != nil {
			return nil, err
		} else if groups = slices.DeleteFunc(groups, func(g jobdir.Group) bool { return len(g.Beside) == 0 }); len(groups) == 0 {
			continue
		}
		if len(jobs) > 1 && b.lists.Uploads == nil {
			if b.lists, err = api.Lists.Call(ctx, rd.caller, api.None{}); err != nil {
				return nil, err
			}
		}
		if err := b.add(ctx, j, groups); err != nil {
			return nil, err
		}
	}
	for _, all := range b.again {
		slices.SortStableFunc(all, func(x, y *runAgain) int { return cmp.Compare(y.age, x.age) })
	}
	return b, nil
}

func (b *Batches) add(ctx context.Context, j *jobdir.Job, groups []jobdir.Group) error {
	var runs []*run
	for each := j; each != nil; each = each.Completes() {
		r, err := runInFolder(each)
		if err != nil {
			return err
		}
		runs = slices.Insert(runs, 0, r)
	}
	program, err := j.Program(ctx)
	if err != nil {
		return err
	}
	rolled, err := j.Roll()
	if err != nil {
		return err
	}
	earlier, err := j.EarlierRows()
	rowIn, age := map[uint64][]ident.Job{}, b.lists.Age(j.Input().ID())
	for upload, ids := range earlier {
		for _, id := range ids {
			rowIn[id] = append(rowIn[id], upload)
		}
	}
	for _, g := range groups {
		group := &keptGroup{g, runs, function.SeesGroups(program)}
		for _, i := range g.Beside {
			id := intake.DigestOfID([]byte(g.IDs[i]))
			b.again[id] = append(b.again[id], &runAgain{group, i, age, textIn(rolled, g.Place, i), rowIn[id], group.seesFamilies})
		}
	}
	return err
}

// textIn is zero for a blank document, and for one that the roll lacks.
func textIn(rolled roll.Roll, place uint32, document int) uint64 {
	if int(place) < len(rolled) {
		if stamps := rolled.AppendStamps(nil, int(place)); document < len(stamps) {
			return stamps[document].Text
		}
	}
	return 0
}

// Missed counts the documents whose rows may have changed, and are in none of the jobs that have been read.
func (b *Batches) Missed() (count int) {
	for _, all := range b.again {
		if all[0].isMissed {
			count++
		}
	}
	return count
}

// renewer returns a function that brings each of a job's outcomes up to date. b may be nil.
func (b *Batches) renewer(ctx context.Context, j *jobdir.Job, program function.Program) (func(*outcome) error, error) {
	if b == nil || len(b.again) == 0 {
		return func(*outcome) error { return nil }, nil
	}
	rolled, err := j.Roll()
	upload, age, own := j.Input().ID(), b.lists.Age(j.Input().ID()), &run{job: j, own: makerOf(j), kin: kinOf(j)}
	return func(o *outcome) error {
		for i, id := range o.IDs {
			var latest *runAgain
			knowing := []*run{own}
			for _, d := range b.again[intake.DigestOfID([]byte(id))] {
				isSame := slices.Contains(d.rowIn, upload)
				if d.rowIn == nil {
					isSame = age <= d.age && (rolled == nil || d.text == textIn(rolled, o.Place, i))
				}
				if isSame && o.rows[i].state != elsewhere {
					if latest != nil && d.group.seesFamilies {
						knowing = append(knowing, d.group.runs[0])
					}
					latest, d.isMissed = cmp.Or(latest, d), false
				}
			}
			if latest != nil && function.SeesGroups(program) {
				if err := b.renew(ctx, &o.rows[i], latest, knowing); err != nil {
					return err
				}
			}
		}
		return nil
	}, err
}

// renew lets a later record take a row's place only if it is sound, is by the same function, and was made with every member
// that some runs know of. The first of those is the row's own.
func (b *Batches) renew(ctx context.Context, own *row, d *runAgain, knowing []*run) error {
	if err := b.read(ctx, d.group); err != nil {
		return err
	}
	later := b.lastRows[d.index]
	serves := later.isSound() && (later.by.isSameFunction(own.by) || later.by.isSameFunction(knowing[0].own))
	for _, r := range knowing {
		shares, isKnown := b.lastShares[r]
		if !isKnown {
			var err error
			if shares, err = r.kin.shares(d.group.IDs); err != nil {
				return err
			}
			b.lastShares[r] = shares
		}
		serves = serves && (shares == nil || !shares[d.index].isSplit())
	}
	switch {
	case !serves && own.isSound():
		own.state = Outdated
	case serves && (!own.isSound() || !isSameRecord(own.Record, later.Record)):
		*own = later
		b.Renewed++
	}
	return nil
}

func (b *Batches) read(ctx context.Context, group *keptGroup) error {
	if b.lastGroup == group {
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
	b.lastGroup, b.lastRows, b.lastShares = group, earlier.whole().rows, map[*run][]share{}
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
