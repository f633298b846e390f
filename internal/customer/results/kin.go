package results

import (
	"sync"

	"capline/internal/customer/jobdir"
	"capline/internal/worker/function"
)

// kin tells an input's families. It is asked only for a function that sees a group whole.
// Where it knows none, as of a program's groups, each group may be one.
type kin func() (jobdir.Origin, error)

func kinOf(j *jobdir.Job) kin {
	return sync.OnceValues(func() (jobdir.Origin, error) {
		if j.Reading().HasNoFamilies() {
			return jobdir.Origin{Families: map[uint64]string{}}, nil
		}
		return j.Contents().CheckedOrigin(true)
	})
}

// A share is how much of a document's family is in its group.
type share struct {
	family     jobdir.Family
	here, size int
}

func (s share) isSplit() bool { return s.here < s.size }

// shares returns one for each of a group's documents, or nil if no families are known.
func (k kin) shares(ids []string) ([]share, error) {
	origin, err := k()
	if err != nil || origin.Families == nil {
		return nil, err
	}
	shares, here := make([]share, len(ids)), map[jobdir.Family]int{}
	for i, id := range ids {
		shares[i].family, shares[i].size = origin.KinOf(id)
		here[shares[i].family]++
	}
	for i := range shares {
		shares[i].here = here[shares[i].family]
	}
	return shares, nil
}

// mark leaves Apart just those of a group's records that a function made without all of their documents' families.
// Documents that only share their group lose the mark, and those whose family is also in other groups get it.
func (k kin) mark(program function.Program, ids []string, records []function.Record) error {
	if !function.SeesGroups(program) {
		return nil
	}
	shares, err := k.shares(ids)
	if shares == nil {
		return err
	}
	for i, r := range records { // A job that kept no IDs has no shares.
		records[i].Apart = i < len(shares) && shares[i].size > 0 && r.Label != "" && (r.Apart || shares[i].isSplit())
	}
	return nil
}
