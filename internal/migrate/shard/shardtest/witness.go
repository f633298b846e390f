package shardtest

import (
	"fmt"
	"maps"

	"capline/internal/migrate/shard"
	"capline/internal/proto/ident"
)

// A witness checks each grant against the promises, from the grants alone. It shares no code with the shard.
type witness struct {
	mergedInto map[ident.Enrollment]ident.Enrollment
	// read holds each owner's groups: true where it got the documents, and false where only the result.
	read map[reader]map[uint32]bool
}

type reader struct {
	job   ident.Job
	owner ident.Enrollment
}

func (w *witness) owner(e ident.Enrollment) ident.Enrollment {
	for w.mergedInto[e] != 0 {
		e = w.mergedInto[e]
	}
	return e
}

func (w *witness) readBy(id ident.Job, e ident.Enrollment) map[uint32]bool {
	if w.read == nil {
		w.read = map[reader]map[uint32]bool{}
	}
	key := reader{id, w.owner(e)}
	if w.read[key] == nil {
		w.read[key] = map[uint32]bool{}
	}
	return w.read[key]
}

func (w *witness) merge(enrollments []ident.Enrollment) {
	if w.mergedInto == nil {
		w.mergedInto = map[ident.Enrollment]ident.Enrollment{}
	}
	into := w.owner(enrollments[0])
	for _, e := range enrollments {
		if from := w.owner(e); from != into {
			w.mergedInto[from] = into
		}
	}
	for key, groups := range maps.Clone(w.read) {
		if w.owner(key.owner) == key.owner {
			continue
		}
		union := w.readBy(key.job, into)
		for group, documents := range groups {
			union[group] = union[group] || documents
		}
		delete(w.read, key)
	}
}

func (w *witness) see(outcome *shard.Outcome) {
	if len(outcome.Grants) == 0 {
		return
	}
	read := w.readBy(outcome.Order.ID, outcome.Enrollment)
	for _, grant := range outcome.Grants {
		if !grant.Task.IsCombine() {
			read[grant.Task.Index()] = true
		}
		for _, input := range grant.Inputs {
			if read[input] {
				panic(fmt.Sprintf("enrollment %d was given %v, over group %d which its owner has read", outcome.Enrollment, grant.Task, input))
			}
			read[input] = false
		}
	}
	if len(read) > int(outcome.Order.Terms.Cap) || len(read) > int(outcome.Exposure) {
		panic(fmt.Sprintf("enrollment %d's owner has keys to %d groups; it was charged for %d, and the cap is %d",
			outcome.Enrollment, len(read), outcome.Exposure, outcome.Order.Terms.Cap))
	}
}
