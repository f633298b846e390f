package jobdir

import (
	"context"
	"iter"
	"slices"
	"sync"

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
	// SliceDocuments counts those of each slice. It is empty for a job in one piece.
	SliceDocuments []uint64 `json:"slice_documents,omitempty"`
}

// Outline is zero until the job has been packed.
func (j Contents) Outline() (o Outline, err error) {
	err = j.LoadValue(&o, OutlineFile)
	return o, err
}

// ErrInputChanged reports an attempt to carry on a job with other documents than it began with.
var ErrInputChanged error = &api.Error{Code: api.Conflict, Message: "the input is not the one that this job began with: restore it as it was"}

// A Packing is a job's outline and, unless the caller gave no input, the source of its groups.
type Packing struct {
	Outline
	// Depositor is nil if the folder is not kept in the cluster.
	Depositor Depositor

	job    *Job
	source *source
	spares spares
}

// StartPacking reads the input as far as its outline needs, and holds it to the outline of any earlier run.
// A folder that has lost that is held to the job that the cluster has open, unless a fingerprint vouches for the input.
func (j Packer) StartPacking(ctx context.Context, in Input, prepared api.Prepared) (*Packing, error) {
	k := &Packing{job: j.Job, spares: make(spares, MostWorkingPacks)}
	err := j.LoadValue(&k.Outline, OutlineFile)
	saved := k.Digest != ident.Hash{}
	switch {
	case err != nil && (api.CodeOf(err) != api.Damaged || in.All == nil && in.Index == nil):
		return nil, err
	case in.All == nil && in.Index == nil && saved:
		return k, nil
	case in.All == nil && in.Index == nil:
		return nil, api.Errorf(api.Incomplete, "%s has not been sealed, so it needs its input", j.Job)
	}
	k.source, err = j.openSource(ctx, in)
	if err != nil {
		return nil, err
	}
	fresh, err := j.outlineOf(k.source)
	switch {
	case err != nil:
	case !saved:
		k.Outline = fresh
		if prepared.Submitted != (ident.Hash{}) && in.Fingerprint == [32]byte{} && !k.isOpenAs(prepared) {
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
	offer, err := k.Offer(prepared.Incarnation)
	return err == nil && offer[0].Hash == prepared.Submitted
}

// Close frees any scratch file.
func (k *Packing) Close() {
	if k.source != nil {
		k.source.close()
	}
}

func (j Packer) outlineOf(s *source) (Outline, error) {
	o := Outline{Digest: j.Keys().Whole().Digest(s.digest)}
	cut, packed, sliceEnd := j.Cut(), packDocuments, uint32(0)
	for group, size := range j.measured(s) {
		place, documents, bytes := j.InputGroup(group), size.documents, size.bytes
		if documents < 1 || documents > spec.MaxGroupDocs || bytes < 0 || bytes > spec.MaxGroupBytes {
			return o, api.Errorf(api.Invalid, "group %d has %d documents and %d bytes, and a group holds 1 to %d documents and at most %d MiB",
				place, documents, bytes, spec.MaxGroupDocs, spec.MaxGroupBytes>>20)
		}
		if len(cut) > 0 && group == sliceEnd { // No pack spans two slices.
			packed, sliceEnd = packDocuments, sliceEnd+cut[len(o.SliceDocuments)]
			o.SliceDocuments = append(o.SliceDocuments, 0)
		}
		if len(cut) > 0 {
			o.SliceDocuments[len(o.SliceDocuments)-1] += uint64(documents)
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

type groupSize struct {
	documents int
	bytes     int64
}

// measured yields the size of each group in the order of the upload. Each is several misses of the cache, so all cores look them up.
func (j Packer) measured(s *source) iter.Seq2[uint32, groupSize] {
	const atOnce, share = 1 << 16, 1 << 12
	return func(yield func(uint32, groupSize) bool) {
		groups := j.record.Terms.Groups
		for first, sizes := uint32(0), make([]groupSize, min(groups, atOnce)); first < groups; first += atOnce {
			sizes = sizes[:min(groups-first, atOnce)]
			var measuring sync.WaitGroup
			for from := 0; from < len(sizes); from += share {
				measuring.Go(func() {
					for i := from; i < min(from+share, len(sizes)); i++ {
						sizes[i].documents, sizes[i].bytes = s.measure(int(j.InputGroup(first + uint32(i))))
					}
				})
			}
			measuring.Wait()
			for i, size := range sizes {
				if !yield(first+uint32(i), size) {
					return
				}
			}
		}
	}
}

// Offer is what an incarnation of a cluster is asked to open.
func (k *Packing) Offer(incarnation ident.Hash) (Offer, error) {
	return k.job.Slicer().Offer(k.Manifest(incarnation), k.Outline, api.JobStatus{})
}

// Manifest is the one that the job has in one piece.
func (k *Packing) Manifest(incarnation ident.Hash) *pack.Manifest {
	record := &k.job.record
	m := &pack.Manifest{Job: record.ID, Terms: record.Terms, Incarnation: incarnation, Nonce: record.Nonce, Digest: k.Digest, Packs: k.Packs}
	m.Terms.Documents = k.Documents
	return m
}
