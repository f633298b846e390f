// Package pack defines how a job's sealed groups lie in the blob store: packs of records, and the manifest that lays them out.
//
// A pack holds the records of consecutive groups. All numbers are little-endian uint32s.
//
//	header   "CLPACK", 0, version 1; the job's ID; the first group; the number of groups, n
//	index    n+1 offsets from the start of the pack: where each entry begins, and where the last one ends
//	entries  a record, then its CRC-32C seeded with the job and the group
//
// The index is at a known place, so one record takes two ranged reads, or one once the index is kept.
// The checksum lets a placer, which has no keys, notice a damaged disk or cache. It is no defence against
// forgery: that is the job of the record's own cipher and input MAC.
package pack

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"capline/internal/proto/ident"
	"capline/internal/proto/spec"
)

const (
	// TargetBytes is the size at which a writer closes a pack.
	TargetBytes = 4 << 20
	// MaxRecord is the largest record: the largest group, with room for its framing and seal.
	MaxRecord = spec.MaxGroupBytes + 16<<10
	// MaxBytes is the largest pack, which is a nearly full one that then takes the largest record.
	MaxBytes = TargetBytes + MaxRecord + EntryOverhead
	// EntryOverhead is what a pack spends on each record.
	EntryOverhead = offsetSize + checksumSize
	// EmptyBytes is the size of a pack before its first record.
	EmptyBytes = headerSize + offsetSize

	magic        = "CLPACK\x00"
	version      = 1
	headerSize   = 32
	offsetSize   = 4
	checksumSize = 4
)

// ErrDamaged reports a pack, or a piece of one, that is not as it was written.
var ErrDamaged = errors.New("the pack is damaged")

var (
	order      = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// A Layout says which groups a pack holds and how long it is at most, which is all it takes to find a record.
type Layout struct {
	Job           ident.Job
	First, Groups uint32
	Size          uint32
}

// A Range is a part of a pack, from Start up to but not including End.
type Range struct{ Start, End uint32 }

// Len is the number of bytes in the range.
func (r Range) Len() int { return int(r.End - r.Start) }

// Of returns the range's part of data, which holds the pack from its start.
func (r Range) Of(data []byte) []byte { return data[r.Start:r.End] }

// Head is the range of the header and the index.
func (l Layout) Head() Range { return Range{0, EmptyBytes + l.Groups*offsetSize} }

func (l Layout) appendHeader(dst []byte) []byte {
	dst = append(append(append(dst, magic...), version), l.Job[:]...)
	return order.AppendUint32(order.AppendUint32(dst, l.First), l.Groups)
}

// Length returns the size of the pack that starts with the bytes at Head.
func (l Layout) Length(head []byte) (uint32, error) {
	last, err := l.Entry(l.Offsets(l.First + l.Groups - 1).Of(head))
	return last.End, err
}

// Offsets is the range of the index that Entry needs for one of the pack's groups.
func (l Layout) Offsets(group uint32) Range {
	start := headerSize + (group-l.First)*offsetSize
	return Range{start, start + 2*offsetSize}
}

// Start is where the bytes at Offsets say that an entry starts. Only Entry checks that.
func (l Layout) Start(offsets []byte) uint32 { return order.Uint32(offsets) }

// Entry turns the bytes at Offsets into the range of a group's entry.
func (l Layout) Entry(offsets []byte) (Range, error) {
	entry := Range{order.Uint32(offsets), order.Uint32(offsets[offsetSize:])}
	if entry.Start < l.Head().End || entry.End > l.Size || entry.End < entry.Start ||
		entry.Len() <= checksumSize || entry.Len() > MaxRecord+checksumSize {
		return Range{}, ErrDamaged
	}
	return entry, nil
}

// RecordLen is the length of the record in the entry that lies in this range.
func (r Range) RecordLen() int { return r.Len() - checksumSize }

// Record checks the bytes of a group's entry and returns the record, which starts them.
func (l Layout) Record(group uint32, entry []byte) ([]byte, error) {
	record, sum := entry[:len(entry)-checksumSize], entry[len(entry)-checksumSize:]
	if checksum(l.Job, group, record) != order.Uint32(sum) {
		return nil, ErrDamaged
	}
	return record, nil
}

func checksum(job ident.Job, group uint32, record []byte) uint32 {
	return crc32.Update(order.Uint32(job[:])^group, castagnoli, record)
}

// Verify checks a whole pack, and returns its layout.
func Verify(data []byte) (Layout, error) {
	if len(data) < EmptyBytes || len(data) > MaxBytes || string(data[:len(magic)]) != magic {
		return Layout{}, fmt.Errorf("%w: it does not have a pack's header and size", ErrDamaged)
	}
	if v := data[len(magic)]; v != version {
		return Layout{}, fmt.Errorf("the pack is in format version %d, and this capline reads version %d: upgrade it", v, version)
	}
	l := Layout{Job: ident.Job(data[8:24]), First: order.Uint32(data[24:]), Groups: order.Uint32(data[28:]), Size: uint32(len(data))}
	if !fits(l.Groups, l.Size) || l.First+l.Groups < l.First {
		return Layout{}, fmt.Errorf("%w: %d bytes cannot hold %d groups", ErrDamaged, l.Size, l.Groups)
	}
	end := l.Head().End
	for i := range l.Groups {
		group := l.First + i
		entry, err := l.Entry(l.Offsets(group).Of(data))
		if err != nil || entry.Start != end {
			return Layout{}, fmt.Errorf("%w: the index is wrong at group %d", ErrDamaged, group)
		}
		if _, err := l.Record(group, entry.Of(data)); err != nil {
			return Layout{}, fmt.Errorf("%w: group %d fails its checksum", ErrDamaged, group)
		}
		end = entry.End
	}
	if end != l.Size {
		return Layout{}, fmt.Errorf("%w: bytes follow its last record", ErrDamaged)
	}
	return l, nil
}

// fits reports whether a pack of this size can hold so many records, none of them empty.
func fits(groups, size uint32) bool {
	return groups > 0 && size <= MaxBytes && EmptyBytes+uint64(groups)*(EntryOverhead+1) <= uint64(size)
}

// Build writes a pack over buffer and returns it. appendRecord is called for each group in turn,
// and appends that group's record to dst.
func Build(buffer []byte, job ident.Job, first, groups uint32, appendRecord func(dst []byte, group uint32) []byte) []byte {
	data := Layout{Job: job, First: first, Groups: groups}.appendHeader(buffer[:0])
	data = append(data, make([]byte, (groups+1)*offsetSize)...)
	order.PutUint32(data[headerSize:], uint32(len(data)))
	for i := range groups {
		start := len(data)
		data = appendRecord(data, first+i)
		data = order.AppendUint32(data, checksum(job, first+i, data[start:]))
		order.PutUint32(data[EmptyBytes+i*offsetSize:], uint32(len(data)))
	}
	return data
}
