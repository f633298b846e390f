package jobdir

import (
	"bytes"
	"encoding/gob"
	"fmt"
	"hash/crc32"
	"io"
	"strings"

	"github.com/zeebo/xxh3"

	"capline/internal/base/safefile"
	"capline/internal/customer/intake"
	"capline/internal/proto/api"
)

// IDColumnSeparator joins the names of all columns that gave an ID. No heading has it.
const IDColumnSeparator = "\x00"

// An Origin is what an input calls its documents, which an overlay gives back to the review platform.
type Origin struct {
	IDColumn string
	// Families has each named family, by the digests of its documents' IDs.
	Families map[uint64]string
	// Joined exports may each have a family of one name. uses counts those by the name's digest, and namesakes has that
	// count for the documents of all but the first.
	uses, namesakes map[uint64]uint32
	sizes           map[Family]uint32
}

// A Family tells one of an input's from the others. It is zero for a document that is in none.
type Family struct {
	name uint64
	use  uint32
}

// originFile, in an upload's folder, holds the ID column's name, a run of familyBatches, and a checksum.
const originFile = "origin"

type familyBatch struct {
	Names []string
	// Sizes divide IDs among the names.
	Sizes []int
	IDs   []uint64
}

// IDColumnOf is empty for an input that has no heading for its IDs.
func IDColumnOf(in *intake.Input) string {
	if in.Unheaded {
		return ""
	}
	return strings.Join(in.Columns.ID, IDColumnSeparator)
}

func newOrigin() Origin {
	return Origin{Families: map[uint64]string{}, uses: map[uint64]uint32{}, namesakes: map[uint64]uint32{}, sizes: map[Family]uint32{}}
}

// OriginOf is for an input that has no job.
func OriginOf(in *intake.Input) (Origin, error) {
	o := newOrigin()
	o.IDColumn = IDColumnOf(in)
	return o, eachFamilyBatch(in, func(b familyBatch) error {
		o.add(b)
		return nil
	})
}

// eachFamilyBatch reuses each batch's memory for the next.
func eachFamilyBatch(in *intake.Input, take func(familyBatch) error) error {
	const batchIDs = 1 << 14
	var b familyBatch
	err := in.NamedFamilies(func(name []byte, rows []uint32) (err error) {
		b.Names, b.Sizes = append(b.Names, string(name)), append(b.Sizes, len(rows))
		for _, row := range rows {
			b.IDs = append(b.IDs, in.Digest(row).ID)
		}
		if len(b.IDs) >= batchIDs {
			err, b = take(b), familyBatch{b.Names[:0], b.Sizes[:0], b.IDs[:0]}
		}
		return err
	})
	if err != nil {
		return err
	}
	return take(b)
}

func (o Origin) add(b familyBatch) {
	ids := b.IDs
	for i, name := range b.Names {
		digest := xxh3.HashString(name)
		o.uses[digest]++
		if b.Sizes[i] > 1 {
			o.sizes[Family{digest, o.uses[digest]}] = uint32(b.Sizes[i])
		}
		for _, id := range ids[:b.Sizes[i]] {
			o.Families[id] = name
			if o.uses[digest] > 1 {
				o.namesakes[id] = o.uses[digest]
			}
		}
		ids = ids[b.Sizes[i]:]
	}
}

// FamilyOf is empty for a document in no named family.
func (o Origin) FamilyOf(id string) string { return o.Families[o.keyOf(id)] }

// DistinctFamilyOf is FamilyOf, with a number after a name that an earlier family has too.
func (o Origin) DistinctFamilyOf(id string) string {
	key := o.keyOf(id)
	if number := o.namesakes[key]; number > 0 {
		return fmt.Sprintf("%s (%d)", o.Families[key], number)
	}
	return o.Families[key]
}

// KinOf returns a document's family, and how many documents of the input are in it. Both are zero for one that stands alone.
func (o Origin) KinOf(id string) (_ Family, size int) {
	if family, isNamed := o.familyOf(id); isNamed && o.sizes[family] > 0 {
		return family, int(o.sizes[family])
	}
	return Family{}, 0
}

func (o Origin) familyOf(id string) (_ Family, isNamed bool) {
	key := o.keyOf(id)
	name, isNamed := o.Families[key]
	return Family{xxh3.HashString(name), max(1, o.namesakes[key])}, isNamed
}

func (o Origin) keyOf(id string) uint64 {
	key := intake.DigestOfID([]byte(id))
	if _, found := o.Families[key]; found {
		return key
	}
	return intake.DigestOfID(bytes.TrimSpace([]byte(id)))
}

// SaveOrigin must come before the input is settled.
func (j Contents) SaveOrigin(in *intake.Input) error {
	return safefile.WriteWith(j.Path(originFile), func(w io.Writer) error {
		sum := crc32.NewIEEE()
		values := gob.NewEncoder(io.MultiWriter(w, sum))
		if err := values.Encode(IDColumnOf(in)); err != nil {
			return err
		}
		if err := eachFamilyBatch(in, func(b familyBatch) error { return values.Encode(b) }); err != nil {
			return err
		}
		_, err := w.Write(sum.Sum(nil))
		return err
	})
}

// LoadOrigin returns no families, not even an empty map, for a job that kept none.
func (j Contents) LoadOrigin(withFamilies bool) (o Origin, err error) {
	data, err := j.Input().readChecked(originFile)
	if api.CodeOf(err) == api.Damaged {
		return o, fmt.Errorf("%w, or remove that file", err)
	} else if data == nil {
		return o, err
	}
	rest := bytes.NewReader(data)
	values := gob.NewDecoder(rest)
	o = newOrigin()
	err = values.Decode(&o.IDColumn)
	for withFamilies && err == nil && rest.Len() > 0 {
		var b familyBatch
		if err = values.Decode(&b); err == nil {
			o.add(b)
		}
	}
	return o, err
}

// CheckedOrigin is loadOrigin, but fails for a job that had one and lacks it.
func (j Contents) CheckedOrigin(withFamilies bool) (Origin, error) {
	o, err := j.LoadOrigin(withFamilies)
	if err == nil && j.HasRoll() && o.Families == nil {
		err = j.ErrLacks("the names of its families")
	}
	return o, err
}
