// Package roll keeps what a job's documents were: for each group, the descriptor of every document in it.
// A job's folder has its roll, so that any copy can put rows in the input's order and tell a changed document.
package roll

import (
	"encoding/binary"
	"hash/crc32"
	"io"
	"slices"

	"capline/internal/base/codec"
	"capline/internal/customer/intake"
	"capline/internal/proto/ident"
	"capline/internal/proto/spec"
)

// A roll is magic, its job, each group's count of documents followed by their descriptors, and a checksum of all that.
const (
	magic           = "CLROLL\x00\x01"
	descriptorBytes = 20
)

// Groups gives the descriptors of some groups. An *intake.Input is one.
type Groups interface {
	AppendDescriptors(dst []intake.Descriptor, group int) []intake.Descriptor
}

// Write writes a job's roll of the groups of some inputs, one input after the other.
func Write(w io.Writer, job ident.Job, inputs ...*intake.Input) error {
	const flushAt = 64 << 10
	data, sum := append([]byte(magic), job[:]...), uint32(0)
	var descriptors []intake.Descriptor
	for _, in := range inputs {
		for group := range in.Groups {
			descriptors = in.AppendDescriptors(descriptors[:0], group)
			data = codec.AppendLen(data, len(descriptors))
			for _, s := range descriptors {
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

// A Roll has the encoded descriptors of each group.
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
	next := func(r *codec.Reader) []byte { return r.Take(descriptorBytes * r.Len(spec.MaxGroupDocs)) }
	count := 0 // To count them first is far quicker than to grow a slice of pointers.
	for ahead := r; ahead.More(); count++ {
		next(&ahead)
	}
	groups := slices.Grow(Roll(nil), count)
	for r.More() {
		groups = append(groups, next(&r))
	}
	return groups, r.Done()
}

// AppendDescriptors appends those of a group's documents.
func (r Roll) AppendDescriptors(dst []intake.Descriptor, group int) []intake.Descriptor {
	for rest := r[group]; len(rest) > 0; rest = rest[descriptorBytes:] {
		dst = append(dst, intake.Descriptor{
			Row: binary.BigEndian.Uint32(rest), Size: binary.BigEndian.Uint32(rest[4:]),
			Checksum: binary.BigEndian.Uint32(rest[8:]), Text: binary.BigEndian.Uint64(rest[12:]),
		})
	}
	return dst
}
