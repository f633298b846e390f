package jobdir

import (
	"context"
	"slices"

	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/pack"
	"capline/internal/proto/spec"
)

// packDocuments closes a pack of tiny documents early, so that their IDs stay within a few megabytes.
const packDocuments = 16 << 10

// An Outline is what the input fixes of a job's manifest. It is saved before anything leaves the machine.
type Outline struct {
	Documents uint64     `json:"documents"`
	Digest    ident.Hash `json:"digest"`
	Packs     []pack.Ref `json:"packs"`
}

// Outline is zero until the job has been packed.
func (j *Job) Outline() (o Outline, err error) {
	err = j.LoadValue(&o, OutlineFile)
	return o, err
}

// ErrInputChanged reports an attempt to carry on a job with other documents than it began with.
var ErrInputChanged error = &api.Error{Code: api.Conflict, Message: "the input is not the one that this job began with: restore it as it was"}

// A Packing is a job's outline and, unless the caller gave no input, the source of its groups.
type Packing struct {
	Outline
	job    *Job
	source *source
	spares spares
}

// StartPacking reads the input as far as its outline needs, and holds it to the outline of any earlier run.
// A folder that has lost that is held to the job that the cluster has open, unless a fingerprint vouches for the input.
func (j *Job) StartPacking(ctx context.Context, in Input, prepared api.Prepared) (*Packing, error) {
	k := &Packing{job: j, spares: make(spares, WorkingPacks)}
	err := j.LoadValue(&k.Outline, OutlineFile)
	saved := len(k.Packs) > 0
	switch {
	case err != nil && (api.CodeOf(err) != api.Damaged || in.All == nil && in.Index == nil):
		return nil, err
	case in.All == nil && in.Index == nil && saved:
		return k, nil
	case in.All == nil && in.Index == nil:
		return nil, api.Errorf(api.Incomplete, "%s has not been sealed, so it needs its input", j)
	}
	if k.source, err = j.openSource(ctx, in); err != nil {
		return nil, err
	}
	fresh, err := j.outlineOf(k.source)
	switch {
	case err != nil:
	case !saved:
		if k.Outline = fresh; prepared.Submitted != (ident.Hash{}) && in.Fingerprint == [32]byte{} && !k.isOpenAs(prepared) {
			err = ErrInputChanged
		} else {
			err = j.SaveValue(fresh, OutlineFile)
		}
	case fresh.Digest != k.Digest || fresh.Documents != k.Documents || !slices.Equal(fresh.Packs, k.Packs):
		err = ErrInputChanged
	}
	if err != nil {
		k.Close()
		return nil, err
	}
	return k, nil
}

func (k *Packing) isOpenAs(prepared api.Prepared) bool {
	_, hash, err := k.Manifest(prepared.Incarnation).Encode()
	return err == nil && hash == prepared.Submitted
}

// Close frees any scratch file.
func (k *Packing) Close() {
	if k.source != nil {
		k.source.close()
	}
}

func (j *Job) outlineOf(s *source) (Outline, error) {
	o := Outline{Digest: j.Keys().Digest(s.digest)}
	packed := packDocuments
	for group := range j.record.Terms.Groups {
		place := int(j.InputGroup(group))
		documents, bytes := s.measure(place)
		if documents < 1 || documents > spec.MaxGroupDocs || bytes < 0 || bytes > spec.MaxGroupBytes {
			return o, api.Errorf(api.Invalid, "group %d has %d documents and %d bytes, and a group holds 1 to %d documents and at most %d MiB",
				place, documents, bytes, spec.MaxGroupDocs, spec.MaxGroupBytes>>20)
		}
		if packed >= packDocuments || o.Packs[len(o.Packs)-1].Size >= pack.TargetBytes {
			o.Packs, packed = append(o.Packs, pack.Ref{Size: pack.EmptyBytes}), 0
		}
		last := &o.Packs[len(o.Packs)-1]
		last.Groups, last.Size = last.Groups+1, last.Size+uint32(entryBound(documents, bytes))
		packed, o.Documents = packed+documents, o.Documents+uint64(documents)
	}
	return o, nil
}

// Manifest is what an incarnation of a cluster is asked to open.
func (k *Packing) Manifest(incarnation ident.Hash) *pack.Manifest {
	record := &k.job.record
	m := &pack.Manifest{Job: record.ID, Terms: record.Terms, Incarnation: incarnation, Nonce: record.Nonce, Digest: k.Digest, Packs: k.Packs}
	m.Terms.Documents = k.Documents
	return m
}
