package client

import (
	"crypto/sha256"
	"iter"

	"github.com/zeebo/xxh3"

	"capline/internal/customer/intake"
	"capline/internal/proto/api"
	"capline/internal/proto/keys"
	"capline/internal/proto/pack"
	"capline/internal/worker/function"
)

// A batch is the plaintext of the groups that make one pack. The same input always gives the same batches.
type batch struct {
	number int
	first  uint32
	// plaintext has each group's in turn, and ends tells where each stops.
	plaintext []byte
	ends      []int
	ids       []byte
}

func (b *batch) packSize() int {
	return pack.EmptyBytes + len(b.plaintext) + len(b.ends)*(keys.RecordOverhead+pack.EntryOverhead)
}

func (b *batch) full() bool {
	return b.packSize() >= pack.TargetBytes || len(b.ids) >= pack.TargetBytes
}

// part describes the batch, but for its pack's hash.
func (b *batch) part() *part {
	digest := xxh3.New()
	_, _ = digest.Write(b.plaintext) // Hashes never fail.
	_, _ = digest.Write(b.ids)
	return &part{
		number: b.number, first: b.first, Ref: pack.Ref{Size: uint32(b.packSize()), Groups: uint32(len(b.ends))},
		digest: digest.Sum128().Bytes(), ids: b.ids,
	}
}

// seal builds the batch's pack over buffer, and saves p with that pack's hash.
func (j *Job) seal(buffer []byte, b *batch, p *part) ([]byte, error) {
	jobKeys, start := j.keys(), 0
	data := pack.Build(buffer, j.id, p.first, p.Groups, func(dst []byte, group uint32) []byte {
		end := b.ends[group-p.first]
		dst, start = jobKeys.SealGroup(dst, group, b.plaintext[start:end]), end
		return dst
	})
	p.Hash = sha256.Sum256(data)
	return data, j.savePart(p)
}

// batches divides the input. The caller gives each batch back to spare.
func (j *Job) batches(in Input, spare *spares) iter.Seq2[*batch, error] {
	return func(yield func(*batch, error) bool) {
		b, group, total := spare.batch(0, 0), uint32(0), j.record.Terms.Groups
		var contents [][]byte
		for docs, err := range in.All {
			if err == nil && group == total {
				err = api.Errorf(Invalid, "the input has more than the %d groups that the job was made for", total)
			}
			if err == nil {
				contents, err = b.add(docs, contents[:0], !j.record.DiscardIDs)
			}
			if err != nil {
				yield(nil, err)
				return
			}
			if group++; b.full() && group < total {
				next := spare.batch(b.number+1, group)
				if !yield(b, nil) {
					return
				}
				b = next
			}
		}
		if group < total {
			yield(nil, api.Errorf(Invalid, "the input has %d groups, but the job was made for %d", group, total))
			return
		}
		yield(b, nil)
	}
}

// add appends a group. It returns scratch, which it may have grown.
func (b *batch) add(docs []Document, scratch [][]byte, keepIDs bool) ([][]byte, error) {
	group := int(b.first) + len(b.ends)
	for _, doc := range docs {
		if len(doc.ID) > intake.MaxIDBytes {
			return nil, api.Errorf(Invalid, "an ID in group %d has %d bytes, and the limit is %d", group, len(doc.ID), intake.MaxIDBytes)
		}
		scratch = append(scratch, doc.Bytes)
	}
	var err error
	if b.plaintext, err = function.AppendGroup(b.plaintext, scratch); err != nil {
		return nil, api.Errorf(Invalid, "group %d: %v", group, err)
	}
	b.ends = append(b.ends, len(b.plaintext))
	if keepIDs {
		b.ids = appendIDs(b.ids, docs)
	}
	return scratch, nil
}
