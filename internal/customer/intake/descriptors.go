package intake

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

// A Descriptor tells one document of an input from any other, and holds nothing of its text.
type Descriptor struct {
	// Row is its place in the input, and Size its length.
	Row, Size uint32
	// Checksum covers its ID and its exact bytes. Text is its Digest's.
	Checksum uint32
	Text     uint64
}

// Fits reports whether a document is the one that was described.
func (s Descriptor) Fits(doc Document) bool {
	id := []byte(doc.ID) // A file's name is summed whole, and a row's ID without the spaces around it.
	isSummed := checksum(id, doc.Bytes) == s.Checksum || checksum(bytes.TrimSpace(id), doc.Bytes) == s.Checksum
	return len(doc.Bytes) == int(s.Size) && isSummed && DigestOf(doc).Text == s.Text
}

// AppendDescriptors appends those of a group's documents.
func (in *Input) AppendDescriptors(dst []Descriptor, group int) []Descriptor {
	for _, row := range in.layout.rowsOf(group) {
		dst = append(dst, in.Descriptor(row))
	}
	return dst
}

// DescribedReader returns a function with which one goroutine reads the documents that stand where some were described.
// It gives none unless they all fit.
func (in *Input) DescribedReader(ctx context.Context) func([]Descriptor) (docs []Document, fit bool, _ error) {
	reader := in.source.newReader()
	return func(descriptors []Descriptor) ([]Document, bool, error) {
		rows := make([]uint32, len(descriptors))
		for i, s := range descriptors {
			rows[i] = s.Row
			if s.Row >= in.Rows() || in.Descriptor(s.Row) != s {
				return nil, false, nil
			}
		}
		docs, err := in.fetch(ctx, reader, rows)
		return docs, true, err
	}
}

// Descriptor returns a document's.
func (in *Input) Descriptor(row uint32) Descriptor {
	place := in.places.at(row)
	return Descriptor{row, place.size, place.checksum, in.Digest(row).Text}
}

// Kinship stands for which documents are a family, whatever their order and the families' names. It is never zero.
func (in *Input) Kinship() uint64 { return in.KinshipAmong(func(uint32) bool { return true }) }

// KinshipAmong is the Kinship of an input with only some of the rows.
func (in *Input) KinshipAmong(has func(row uint32) bool) uint64 {
	var sum uint64
	var ids []uint64
	var encoded []byte
	for family := range in.families.ends {
		rows := in.families.rowsOf(family)
		if len(rows) < 2 {
			continue
		}
		ids, encoded = ids[:0], encoded[:0]
		for _, row := range rows {
			if has(row) {
				ids = append(ids, in.Digest(row).ID)
			}
		}
		if len(ids) < 2 {
			continue
		}
		slices.Sort(ids)
		for _, id := range ids {
			encoded = binary.BigEndian.AppendUint64(encoded, id)
		}
		hash := sha256.Sum256(encoded)
		sum += binary.BigEndian.Uint64(hash[:])
	}
	return sum | 1
}
