package results

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"capline/internal/customer/intake"
	"capline/internal/customer/jobdir"
	"capline/internal/proto/spec"
	"capline/internal/worker/function"
)

// A splitFamily was sent in several groups, so that only this machine can run it whole.
type splitFamily struct {
	members []member
	bytes   int64

	mu sync.Mutex
	// records is nil until the family has been run, and then has those that have yet to be taken, by their IDs.
	records map[string]function.Record
}

// A member is a document at an index of its group, and in a row of the input.
type member struct {
	group *jobdir.Group
	index int
	row   uint32
}

func (f *finisher) findSplit() (map[jobdir.Family]*splitFamily, error) {
	rolled, err := f.job.Input().Contents().Roll()
	if err != nil || rolled == nil { // Nothing else has the members' order.
		return nil, err
	}
	found := map[jobdir.Family]*splitFamily{}
	for g, err := range f.job.Contents().Groups() {
		if err != nil {
			return nil, err
		}
		shares, err := f.kin.shares(g.IDs)
		if err != nil {
			return nil, err
		} else if !slices.ContainsFunc(shares, share.isSplit) {
			continue
		}
		g.IDs = slices.Clone(g.IDs)
		for i, descriptor := range rolled.AppendDescriptors(nil, int(g.Place)) {
			if s := shares[i]; s.isSplit() && s.size <= spec.MaxGroupDocs {
				family := cmp.Or(found[s.family], &splitFamily{})
				family.members, family.bytes = append(family.members, member{&g, i, descriptor.Row}), family.bytes+int64(descriptor.Size)
				found[s.family] = family
			}
		}
	}
	return found, nil
}

// reunite gives those of a group's documents whose families were split the records of one call on the whole family, if a group could hold it.
func (f *finisher) reunite(ctx context.Context, before outcome, records []function.Record) error {
	if before.Kept || !function.SeesGroups(f.program) { // A kept family is whole if it can be.
		return nil
	}
	shares, err := f.kin.shares(before.IDs)
	if !slices.ContainsFunc(shares, share.isSplit) {
		return err
	}
	split, err := f.split()
	if err != nil {
		return err
	}
	for i, s := range shares {
		family := split[s.family]
		if before.rows[i].isSound() || family == nil || len(family.members) < s.size || family.bytes > spec.MaxGroupBytes {
			continue
		}
		record, err := f.takeRecord(ctx, family, before.IDs[i])
		if err != nil {
			return err
		} else if record.Label != "" && !record.Apart {
			records[i] = record
		}
	}
	return nil
}

// takeRecord runs the family for the first member that asks.
func (f *finisher) takeRecord(ctx context.Context, family *splitFamily, id string) (function.Record, error) {
	family.mu.Lock()
	defer family.mu.Unlock()
	if family.records == nil {
		records, err := f.runWhole(ctx, family.members)
		if f.rows.isStranded && errors.Is(err, jobdir.ErrChanged) {
			records = map[string]function.Record{}
		} else if err != nil {
			return function.Record{}, err
		}
		family.records = records
	}
	defer delete(family.records, id)
	return family.records[id], nil
}

func (f *finisher) runWhole(ctx context.Context, members []member) (_ map[string]function.Record, err error) {
	var docs, group []intake.Document
	var fetched *jobdir.Group
	for _, m := range slices.SortedFunc(slices.Values(members), func(a, b member) int { return cmp.Compare(a.row, b.row) }) {
		if m.group != fetched {
			if group, err = f.check(*m.group); err != nil {
				return nil, err
			}
		}
		docs, fetched = append(docs, group[m.index]), m.group
	}
	whole, err := f.compute(ctx, docs)
	records := make(map[string]function.Record, len(docs))
	for i, record := range whole.Records {
		records[docs[i].ID] = record
	}
	return records, err
}
