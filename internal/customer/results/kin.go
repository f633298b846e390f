package results

import (
	"slices"
	"sync"

	"capline/internal/customer/jobdir"
	"capline/internal/worker/function"
)

// kin tells an input's families. It is asked only about a group whose documents were run apart, which few are.
// Where it knows none, as of a program's groups, each group may be one.
type kin func() (jobdir.Origin, error)

func kinOf(j *jobdir.Job) kin {
	return sync.OnceValues(func() (jobdir.Origin, error) {
		if j.HasNoFamilies() {
			return jobdir.Origin{Families: map[uint64]string{}}, nil
		}
		return j.LoadOrigin(true)
	})
}

// clearLoose takes the mark Apart from the records of documents that only share their group.
func (k kin) clearLoose(ids []string, records []function.Record) error {
	if !slices.ContainsFunc(records, func(r function.Record) bool { return r.Apart }) {
		return nil
	}
	origin, err := k()
	if err != nil || origin.Families == nil {
		return err
	}
	families, members := make([]string, len(records)), map[string]int{}
	for i, id := range ids {
		families[i] = origin.DistinctFamilyOf(id)
		members[families[i]]++
	}
	for i, family := range families {
		records[i].Apart = records[i].Apart && family != "" && members[family] > 1
	}
	return nil
}
