package jobdir

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"iter"
	"os"

	"github.com/zeebo/xxh3"

	"capline/internal/base/codec"
	"capline/internal/base/safefile"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/pack"
)

const (
	partMagic   = "CLPART\x00"
	partVersion = 1
)

// A Part is the customer's record of one pack. It is saved before the pack leaves the machine,
// so no group is ever uploaded with two different contents.
type Part struct {
	number int
	First  uint32
	pack.Ref
	// digest covers the groups' plaintext and IDs.
	digest [16]byte
	// IDs has each group's count of documents, followed by their IDs.
	IDs []byte
}

// add takes in the next group's digest and IDs.
func (p *Part) add(digest [16]byte, ids []byte) {
	var both [32]byte
	copy(both[copy(both[:], p.digest[:]):], digest[:])
	p.digest, p.IDs = xxh3.Hash128(both[:]).Bytes(), append(p.IDs, ids...)
}

func PartName(number int) string { return fmt.Sprintf("%06d", number) }

func (p *Part) Encode(job ident.Job) []byte {
	data := append(append([]byte(partMagic), partVersion), job[:]...)
	data = codec.AppendUint(codec.AppendUint(codec.AppendUint(data, p.First), p.Groups), p.Size)
	data = append(append(append(data, p.Hash[:]...), p.digest[:]...), p.IDs...)
	return binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}

var errPartVersion = errors.New("unknown version")

func (p *Part) Decode(job ident.Job, data []byte) error {
	end := len(data) - crc32.Size
	if end <= len(partMagic) || string(data[:len(partMagic)]) != partMagic || crc32.ChecksumIEEE(data[:end]) != binary.BigEndian.Uint32(data[end:]) {
		return codec.ErrMalformed
	}
	if data[len(partMagic)] != partVersion {
		return errPartVersion
	}
	r := codec.NewReader(data[len(partMagic)+1 : end])
	var owner ident.Job
	r.Fill(owner[:])
	p.First, p.Groups, p.Size = codec.Uint[uint32](&r), codec.Uint[uint32](&r), codec.Uint[uint32](&r)
	r.Fill(p.Hash[:])
	r.Fill(p.digest[:])
	p.IDs = r.Rest()
	if owner != job || p.Groups == 0 {
		r.Fail()
	}
	return r.Done()
}

func (j Contents) savePart(p *Part) error {
	return safefile.Write(j.Path(PartsDir, PartName(p.number)), p.Encode(j.id))
}

// LoadPart returns nil for a part that was never saved.
func (j Contents) LoadPart(number int) (*Part, error) {
	path := j.Path(PartsDir, PartName(number))
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	p := &Part{number: number}
	if err := p.Decode(j.id, data); errors.Is(err, errPartVersion) {
		return nil, api.Errorf(api.Invalid, "%s is not in format version %d: upgrade capline", path, partVersion)
	} else if err != nil {
		return nil, damagedFile(path)
	}
	return p, nil
}

// parts yields the parts that have been sealed. Only a job whose upload is unfinished may lack some.
func (j Contents) parts() iter.Seq2[*Part, error] { return j.partsWith(everyGroup) }

// A groupFilter reports whether any of so many groups, from the first on, is wanted.
type groupFilter func(first, groups uint32) bool

func everyGroup(_, _ uint32) bool { return true }

// partsWith is parts, but need not read those that have no wanted group.
func (j Contents) partsWith(wants groupFilter) iter.Seq2[*Part, error] {
	return func(yield func(*Part, error) bool) {
		o, err := j.Outline()
		if err != nil {
			yield(nil, err)
			return
		}
		for number, first := 0, uint32(0); first < j.record.Terms.Groups; number++ {
			if number < len(o.Packs) && !wants(first, o.Packs[number].Groups) {
				first += o.Packs[number].Groups
				continue
			}
			p, err := j.LoadPart(number)
			switch {
			case err != nil:
			case p == nil && number < len(o.Packs):
				first += o.Packs[number].Groups
				continue
			case p == nil:
				err = j.ErrUnsealed()
			case p.First != first || p.Groups > j.record.Terms.Groups-first:
				err = damagedFile(j.Path(PartsDir, PartName(number)))
			}
			if !yield(p, err) || err != nil {
				return
			}
			first += p.Groups
		}
	}
}
