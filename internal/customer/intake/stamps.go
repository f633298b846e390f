package intake

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

// A Stamp tells one document of an input from any other, and holds nothing of its text.
type Stamp struct {
	// Row is its place in the input, and Size its length.
	Row, Size uint32
	// Checksum covers its ID and its exact bytes. Text is its Digest's.
	Checksum uint32
	Text     uint64
}

// Fits reports whether a document is the one that was stamped.
func (s Stamp) Fits(doc Document) bool {
	return len(doc.Bytes) == int(s.Size) && checksum([]byte(doc.ID), doc.Bytes) == s.Checksum && DigestOf(doc).Text == s.Text
}

// AppendStamps appends those of a group's documents.
func (in *Input) AppendStamps(dst []Stamp, group int) []Stamp {
	for _, row := range in.layout.rowsOf(group) {
		place := in.places.at(row)
		dst = append(dst, Stamp{row, place.size, place.checksum, in.Digest(row).Text})
	}
	return dst
}

// Kinship stands for which documents are a family, whatever their order and the families' names. It is never zero.
func (in *Input) Kinship() uint64 {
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
			ids = append(ids, in.Digest(row).ID)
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
