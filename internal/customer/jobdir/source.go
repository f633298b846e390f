package jobdir

import (
	"cmp"
	"context"
	"crypto/sha256"
	"iter"

	"github.com/zeebo/xxh3"

	"capline/internal/base/codec"
	"capline/internal/customer/intake"
	"capline/internal/proto/api"
	"capline/internal/proto/keys"
	"capline/internal/proto/pack"
	"capline/internal/worker/function"
)

// An Index reads an input's groups in any order. They are numbered from 0, in the order of Input.All.
type Index interface {
	// Measure returns a group's count of documents, and the sum of their sizes. Several goroutines may call it at once.
	Measure(group int) (documents int, bytes int64)
	// Reader returns a function for one goroutine. Its documents need last only until it is called again.
	Reader(context.Context) func(group int) ([]intake.Document, error)
}

// A source gives an input's groups, sealed, in the order of the upload.
type source struct {
	// digest covers the whole input.
	digest  [32]byte
	measure func(place int) (documents int, bytes int64)
	// sealer returns a function for one goroutine, which appends a group's record to dst and tells the part of it.
	sealer func(context.Context) func(dst []byte, group uint32, p *Part) ([]byte, error)
	close  func()
	// ids are those of a staged input.
	ids idDigests
}

// mayBeOf compares what can be compared without reading an input.
func (j Packer) mayBeOf(in Input) bool {
	return in.Fingerprint == j.record.Fingerprint && in.Groups == int(j.record.Terms.Groups)
}

func (j Packer) openSource(ctx context.Context, in Input) (*source, error) {
	if !j.mayBeOf(in) {
		return nil, ErrInputChanged
	}
	check, takesExtracted, err := j.Reading().newFormCheck(ctx)
	if err == nil && takesExtracted && !j.Course().Opened {
		err = j.Reading().surveyExtracted(ctx, in, check)
	}
	switch {
	case err != nil:
		return nil, err
	case in.Index == nil:
		return j.stage(ctx, in, check)
	case in.Fingerprint == [32]byte{}:
		return nil, api.Errorf(api.Invalid, "an input with an Index needs a Fingerprint")
	}
	sealer := func(ctx context.Context) func([]byte, uint32, *Part) ([]byte, error) {
		read, jobKeys, d := in.Index.Reader(ctx), j.Keys(), new(draft)
		return func(dst []byte, group uint32, p *Part) ([]byte, error) {
			place := int(j.InputGroup(group))
			docs, err := read(place)
			if err == nil {
				err = cmp.Or(check(docs), j.draw(d, place, docs))
			}
			if err != nil {
				return dst, err
			}
			if documents, bytes := in.Index.Measure(place); documents != d.documents || bytes != d.bytes {
				return dst, ErrInputChanged
			}
			p.add(d.digest, d.ids)
			return jobKeys.SealGroup(dst, group, d.documents, d.plaintext), nil
		}
	}
	return &source{digest: in.Fingerprint, measure: in.Index.Measure, sealer: sealer, close: func() {}}, nil
}

// A draft is a group that is ready to be sealed.
type draft struct {
	documents      int
	bytes          int64
	plaintext, ids []byte
	// digest covers the plaintext and the IDs.
	digest   [16]byte
	contents [][]byte
}

// draw checks the group at a place in the input, and writes it over d.
func (j Packer) draw(d *draft, place int, docs []intake.Document) (err error) {
	*d = draft{documents: len(docs), plaintext: d.plaintext[:0], ids: d.ids[:0], contents: d.contents[:0]}
	for _, doc := range docs {
		if len(doc.ID) > intake.MaxIDBytes {
			return api.Errorf(api.Invalid, "an ID in group %d has %d bytes, and the limit is %d", place, len(doc.ID), intake.MaxIDBytes)
		}
		d.contents, d.bytes = append(d.contents, doc.Bytes), d.bytes+int64(len(doc.Bytes))
	}
	d.plaintext, err = function.AppendGroup(d.plaintext, d.contents)
	if err != nil {
		return api.Errorf(api.Invalid, "group %d: %v", place, err)
	}
	if !j.record.DiscardIDs {
		d.ids = AppendIDs(d.ids, docs)
	}
	d.digest = xxh3.Hash128Seed(d.plaintext, xxh3.Hash(d.ids)).Bytes()
	return nil
}

// stage makes a source of an input that can only be read in order, by sealing all of it into a scratch file first.
func (j Packer) stage(ctx context.Context, in Input, check formCheck) (*source, error) {
	staged, err := newReorder(j.dir, j.record.Terms.Groups)
	if err != nil {
		return nil, err
	}
	documents, sizes := make([]uint16, in.Groups), make([]uint32, in.Groups)
	numbers, whole := j.ClusterGroups(), sha256.New()
	ids := make(idDigests, in.Groups)
	batches := j.batches(in, check, func(place int, docs []intake.Document, d *draft) {
		ids[place] = digestIDs(docs)
		documents[place], sizes[place] = uint16(d.documents), uint32(d.bytes)
		whole.Write(d.digest[:])
	})
	err = inParallel(ctx, WorkingPacks, batches, func(b batch) int { return len(b.drafts) }, func(_ context.Context, b batch) error {
		var entry []byte
		jobKeys := j.Keys()
		for r, place := codec.NewReader(b.drafts), b.first; r.More(); place++ {
			entry = append(entry[:0], r.Bytes(len(b.drafts))...)
			entry = jobKeys.SealGroup(entry, numbers[place], int(documents[place]), r.Bytes(len(b.drafts)))
			if err := staged.put(numbers[place], entry); err != nil {
				return err
			}
		}
		return nil
	})
	if err == nil {
		err = staged.turn()
	}
	if err != nil {
		staged.Discard()
		return nil, err
	}
	s := &source{digest: in.Fingerprint, sealer: staged.unstager, close: staged.Discard, ids: ids}
	s.measure = func(place int) (int, int64) { return int(documents[place]), int64(sizes[place]) }
	if s.digest == [32]byte{} {
		whole.Sum(s.digest[:0])
	}
	return s, nil
}

// unstager reads what stage put: a draft's digest, its IDs, and its record.
func (r *reorder) unstager(context.Context) func([]byte, uint32, *Part) ([]byte, error) {
	var entry []byte
	return func(dst []byte, group uint32, p *Part) (_ []byte, err error) {
		if entry, err = r.Get(entry, group); err != nil {
			return dst, err
		}
		var digest [16]byte
		fields := codec.NewReader(entry)
		fields.Fill(digest[:])
		p.add(digest, fields.Bytes(len(entry)))
		return append(dst, fields.Rest()...), fields.Err()
	}
}

// A batch is some groups that follow each other in the input. Each has the start of its staged entry, and its plaintext.
type batch struct {
	first  int
	drafts []byte
}

// batches copies the input, whose buffers last only until its next group, and shows each group to seen in turn.
func (j Packer) batches(in Input, check formCheck, seen func(place int, docs []intake.Document, d *draft)) iter.Seq2[batch, error] {
	const batchBytes = 1 << 20
	return func(yield func(batch, error) bool) {
		var b batch
		var d draft
		var start []byte
		place := 0
		for docs, err := range in.All {
			if err == nil && place == in.Groups {
				err = api.Errorf(api.Invalid, "the input has more than the %d groups that the job was made for", in.Groups)
			}
			if err == nil {
				err = cmp.Or(check(docs), j.draw(&d, place, docs))
			}
			if err != nil {
				yield(batch{}, err)
				return
			}
			seen(place, docs, &d)
			start = codec.AppendBytes(append(start[:0], d.digest[:]...), d.ids)
			b.drafts = codec.AppendBytes(codec.AppendBytes(b.drafts, start), d.plaintext)
			place++
			if len(b.drafts) >= batchBytes {
				if !yield(b, nil) {
					return
				}
				b = batch{first: place, drafts: make([]byte, 0, 5*batchBytes/4)}
			}
		}
		if place < in.Groups {
			yield(batch{}, api.Errorf(api.Invalid, "the input has %d groups, but the job was made for %d", place, in.Groups))
			return
		}
		yield(b, nil)
	}
}

// entryBound is the most that a group adds to a pack.
func entryBound(documents int, bytes int64) int {
	const versionByte, lengthBytes = 1, 4
	return keys.RecordBound(versionByte+documents*lengthBytes+int(bytes)) + pack.EntryOverhead
}
