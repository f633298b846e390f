package matter

import (
	"slices"

	"capline/internal/proto/ident"
)

// A matter that has a name is closed: a batch joins it only under that name, and no batch joins two.
// It may take in earlier jobs that have none. See journal/named-matters.md.

// NameOf returns that of a matter, or "".
func NameOf(matter []Record) string {
	if i := slices.IndexFunc(matter, func(r Record) bool { return r.Name != "" }); i >= 0 {
		return matter[i].Name
	}
	return ""
}

// Named returns the records of each matter that has a name, oldest first.
func Named(records []Record) map[string][]Record {
	named := map[string][]Record{}
	for _, matter := range Divide(records, func(r Record) []ident.Job { return r.Same }) {
		if name := NameOf(matter); name != "" {
			named[name] = matter
		}
	}
	return named
}

// Jobs returns those of a matter, with a record or without.
func Jobs(matter []Record) (jobs []ident.Job) {
	isSeen := map[ident.Job]bool{}
	for _, r := range matter {
		for _, job := range append(slices.Clone(r.Same), r.Job) {
			if !isSeen[job] {
				isSeen[job], jobs = true, append(jobs, job)
			}
		}
	}
	return jobs
}

// HaveRows tells of each of a batch's documents whether one of some records gave it a row, with the text that it has now.
func (b *Batch) HaveRows(records []Record) ([]bool, error) {
	b.prepare()
	have := make([]bool, len(b.Names))
	return have, b.eachShared(records, func(_ int, r Row, row uint32, _ bool) {
		if r.Role >= Kept {
			have[row] = r.content() == b.contentOf(row)
		}
	})
}

// Digests is a set of IDs or of texts, in 8 bytes each.
type Digests []uint64

// Gather returns what digestOf gives for the rows of some records. Zero stands for none.
func Gather(records []Record, digestOf func(Row) uint64) (all Digests, _ error) {
	for _, record := range records {
		err := record.eachRow(func(r Row, _ version) {
			if digest := digestOf(r); digest != 0 {
				all = append(all, digest)
			}
		})
		if err != nil {
			return nil, err
		}
	}
	slices.Sort(all)
	return slices.Compact(all), nil
}

// Has reports whether the set has a digest.
func (d Digests) Has(digest uint64) bool {
	_, found := slices.BinarySearch(d, digest)
	return found
}

// Count returns how many of a record's rows are some way.
func (r Record) Count(is func(Row) bool) (count int, _ error) {
	err := r.eachRow(func(row Row, _ version) {
		if is(row) {
			count++
		}
	})
	return count, err
}
