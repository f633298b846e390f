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

// sample is empty if the folder has no sound one. Nothing else depends on that file, and nothing can make it again once the upload is whole.
func (j *Job) sample() (sample function.Sample, _ error) {
	var sealed []sampledGroup
	if err := j.loadValue(&sealed, sampleFile); err != nil && CodeOf(err) != Damaged {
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

// try gives a module its trial on the sample of an upload, and then on any other groups that are at hand.
func (c *Client) try(ctx context.Context, input *Job, program function.Program, atHand function.Sample) (function.Trial, error) {
	sample, err := input.sample()
	if err != nil {
		return function.Trial{}, err
	}
	trial, err := function.Try(ctx, program, append(sample, atHand...))
	if errors.Is(err, function.ErrEnginesDiffer) {
		return trial, api.Errorf(Invalid, "%v", err)
	} else if err == nil && c.tried != nil {
		c.tried(trial.Documents)
	}
	return trial, err
}

// checkFunction refuses a run of an upload, if its module would spend the budget on wrong rows or on rows that do not fit.
func (c *Client) checkFunction(ctx context.Context, input *Job, run jobRecord, program function.Program) error {
	var o outline
	if err := input.loadValue(&o, outlineFile); err != nil {
		return err
	}
	trial, err := c.try(ctx, input, program, nil)
	if err != nil {
		return err
	}
	// Groups may be of any size if they were seen to fit, or if the upload's first run declared records as long.
	terms, room := run.Terms, spec.MaxGroupDocs
	hasPrecedent := run.Input == input.id && terms.Function.ResultBytes <= input.record.Terms.Function.ResultBytes
	if trial.Overfull {
		room = function.RoomFor(program)
	} else if trial.Documents == 0 && !hasPrecedent {
		room = function.MostDocuments(program)
	}
	if o.Documents > uint64(room)*uint64(terms.Groups) {
		return api.Errorf(Invalid, "a group's result holds %d KiB, which is room for %d records of the %d bytes that the function declares, "+
			"and this job's groups have %.1f documents on average: make the records shorter, or the groups smaller",
			spec.MaxResult>>10, room, terms.Function.ResultBytes, float64(o.Documents)/float64(terms.Groups))
	}
	return nil
}

// MostDocuments is how many documents a group may have, for its result to have room for the records that the function declares.
func (o JobOptions) MostDocuments() (int, error) {
	_, program, err := o.load()
	return function.MostDocuments(program), err
}
