// Package roll keeps what a job's documents were: for each group, the stamp of every document in it.
// A job's folder has its roll, so that any copy can put rows in the input's order and tell a changed document.
package roll

import (
	"encoding/binary"
	"hash/crc32"
	"io"

	"capline/internal/base/codec"
	"capline/internal/customer/intake"
	"capline/internal/proto/ident"
	"capline/internal/proto/spec"
)

// A roll is magic, its job, each group's count of documents followed by their stamps, and a checksum of all that.
const (
	magic      = "CLROLL\x00\x01"
	stampBytes = 20
)

// Groups gives the stamps of some groups. An *intake.Input is one.
type Groups interface {
	AppendStamps(dst []intake.Stamp, group int) []intake.Stamp
}

// Write writes a job's roll of the groups of some inputs, one input after the other.
func Write(w io.Writer, job ident.Job, inputs ...*intake.Input) error {
	const flushAt = 64 << 10
	data, sum := append([]byte(magic), job[:]...), uint32(0)
	var stamps []intake.Stamp
	for _, in := range inputs {
		for group := range in.Groups {
			stamps = in.AppendStamps(stamps[:0], group)
			data = codec.AppendLen(data, len(stamps))
			for _, s := range stamps {
				data = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(data, s.Row), s.Size)
				data = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(data, s.Checksum), s.Text)
			}
			if len(data) >= flushAt {
				if _, err := w.Write(data); err != nil {
					return err
				}
				data, sum = data[:0], crc32.Update(sum, crc32.IEEETable, data)
			}
		}
	}
	_, err := w.Write(binary.BigEndian.AppendUint32(data, crc32.Update(sum, crc32.IEEETable, data)))
	return err
}

// A Roll has the encoded stamps of each group.
type Roll [][]byte

// Decode keeps slices of data.
func Decode(data []byte, job ident.Job) (Roll, error) {
	end := len(data) - crc32.Size
	if end < 0 || crc32.ChecksumIEEE(data[:end]) != binary.BigEndian.Uint32(data[end:]) {
		return nil, codec.ErrMalformed
	}
	r := codec.NewReader(data[:end])
	if string(r.Take(len(magic)+len(job))) != magic+string(job[:]) {
		return nil, codec.ErrMalformed
	}
	var groups Roll
	for r.More() {
		groups = append(groups, r.Take(stampBytes*r.Len(spec.MaxGroupDocs)))
	}
	return groups, r.Done()
}

// AppendStamps appends those of a group's documents.
func (r Roll) AppendStamps(dst []intake.Stamp, group int) []intake.Stamp {
	for rest := r[group]; len(rest) > 0; rest = rest[stampBytes:] {
		dst = append(dst, intake.Stamp{
			Row: binary.BigEndian.Uint32(rest), Size: binary.BigEndian.Uint32(rest[4:]),
			Checksum: binary.BigEndian.Uint32(rest[8:]), Text: binary.BigEndian.Uint64(rest[12:]),
		})
	}
	return dst
}
