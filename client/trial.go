package client

import (
	"bytes"
	"context"
	"errors"

	"capline/internal/proto/api"
	"capline/internal/proto/spec"
	"capline/internal/worker/function"
)

// sampleFile keeps a few groups as they were uploaded, since a rerun has no other documents to try its function on.
const sampleFile = "sample"

// A sampledGroup is sealed under its own key.
type sampledGroup struct {
	Group  uint32 `json:"group"`
	Record []byte `json:"record"`
}

// A sampler takes groups of the first pack as they are sealed. The upload's secret order makes those a random choice.
type sampler struct {
	job    *Job
	sealed []sampledGroup
	opened function.Sample
	isFull bool
}

func (s *sampler) add(group uint32, record []byte) error {
	if s.isFull {
		return nil
	}
	one := sampledGroup{group, bytes.Clone(record)}
	docs, err := s.job.openSampled(one)
	if s.isFull = !s.opened.Add(docs); len(s.opened) > len(s.sealed) {
		s.sealed = append(s.sealed, one)
	}
	return err
}

// sampleEarly seals the first pack ahead of the upload, since a module is tried on its sample before the job opens.
func (k *packing) sampleEarly(ctx context.Context) error {
	if k.source == nil || k.job.record.Terms.Function.IsBuiltIn() {
		return nil
	}
	earlier, _ := k.job.loadPart(0) // A damaged part is written again.
	_, _, err := k.seal(ctx, nil, 0, k.manifest(Hash{}).Layouts()[0], earlier)
	return err
}

func (j *Job) openSampled(one sampledGroup) ([][]byte, error) {
	plaintext, _, err := j.keys().Group(one.Group).Open(nil, one.Record)
	if err != nil {
		return nil, damagedFile(j.path(sampleFile))
	}
	return function.DecodeGroup(nil, plaintext)
}

// sample is empty if the folder is from a release that kept none.
func (j *Job) sample() (sample function.Sample, _ error) {
	var sealed []sampledGroup
	if err := j.loadValue(&sealed, sampleFile); err != nil {
		return nil, err
	}
	for _, one := range sealed {
		docs, err := j.openSampled(one)
		if err != nil {
			return nil, err
		}
		sample = append(sample, docs)
	}
	return sample, nil
}

// tryFunction refuses a job that is about to open, if its module would spend the budget on wrong rows or on rows that do not fit.
func (c *Client) tryFunction(ctx context.Context, j *Job, program function.Program) error {
	var o outline
	sample, err := j.Input().sample()
	if err := errors.Join(err, j.Input().loadValue(&o, outlineFile)); err != nil {
		return err
	}
	trial, err := function.Try(ctx, program, sample)
	if errors.Is(err, function.ErrEnginesDiffer) {
		return api.Errorf(Invalid, "%v", err)
	} else if err != nil {
		return err
	}
	terms, room := j.record.Terms, spec.MaxGroupDocs // Groups that were seen to fit may be of any size.
	if trial.Overfull {
		room = function.RoomFor(program)
	} else if trial.Documents == 0 {
		room = function.MostDocuments(program)
	}
	if o.Documents > uint64(room)*uint64(terms.Groups) {
		return api.Errorf(Invalid, "a group's result holds %d KiB, which is room for %d records of the %d bytes that the function declares, "+
			"and this job's groups have %.1f documents on average: make the records shorter, or the groups smaller",
			spec.MaxResult>>10, room, terms.Function.ResultBytes, float64(o.Documents)/float64(terms.Groups))
	}
	if c.tried != nil {
		c.tried(trial.Documents)
	}
	return nil
}

// MostDocuments is how many documents a group may have, for its result to have room for the records that the function declares.
func (o JobOptions) MostDocuments() (int, error) {
	_, program, err := o.load()
	return function.MostDocuments(program), err
}
