package customer

import (
	"context"
	"crypto/sha256"

	"capline/client"
	"capline/internal/lab/drill/scenario"
)

// documents are a job's input, which has no IDs. They stand in the order that the client's secret shuffle undoes,
// so that the cluster's number for a group is the plan's, and machines need no table to know how long it takes.
type documents struct {
	corpus *scenario.Corpus
	plan   *scenario.Job
	// groups gives the plan's group at each place in the input.
	groups []uint32
}

// Input returns a job's documents in the plan's order, for a caller that does not check the results.
func Input(corpus *scenario.Corpus, plan *scenario.Job) client.Input {
	return newDocuments(corpus, plan).input()
}

func newDocuments(corpus *scenario.Corpus, plan *scenario.Job) *documents {
	d := &documents{corpus, plan, make([]uint32, plan.Terms.Groups)}
	for group := range plan.Terms.Groups {
		d.groups[group] = group
	}
	return d
}

func (d *documents) input() client.Input {
	return client.Input{Groups: int(d.plan.Terms.Groups), Index: d, Fingerprint: sha256.Sum256([]byte(d.plan.Name))}
}

// arrangeFor must come before the input is read.
func (d *documents) arrangeFor(job *client.Job) {
	for group := range d.plan.Terms.Groups {
		d.groups[job.InputGroup(group)] = group
	}
}

// Measure implements client.Index.
func (d *documents) Measure(place int) (documents int, bytes int64) {
	documents, size := d.plan.Pace.Contents.Measure(d.groups[place])
	return documents, int64(size)
}

// Reader implements client.Index.
func (d *documents) Reader(context.Context) func(place int) ([]client.Document, error) {
	var texts [][]byte
	var docs []client.Document
	return func(place int) ([]client.Document, error) {
		texts, docs = d.corpus.AppendDocs(texts[:0], d.plan, d.groups[place]), docs[:0]
		for _, text := range texts {
			docs = append(docs, client.Document{Bytes: text})
		}
		return docs, nil
	}
}
