package cli

import (
	"bytes"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"capline/internal/customer/intake"
	"capline/internal/customer/jobdir"
)

// An origin is what an input calls its documents, which an overlay gives back to the review platform.
type origin struct {
	idColumn string
	// families has each named family, by the digests of its documents' IDs.
	families map[uint64]string
}

// originFile, in an upload's folder, holds the ID column's name, a run of familyBatches, and a checksum.
const originFile = "origin"

type familyBatch struct {
	Names []string
	// Sizes divide IDs among the names.
	Sizes []int
	IDs   []uint64
}

func idColumnOf(in *intake.Input) string {
	if in.Unheaded {
		return ""
	}
	return strings.Join(in.Columns.ID, idColumnSeparator)
}

func originOf(in *intake.Input) (origin, error) {
	o := origin{idColumnOf(in), map[uint64]string{}}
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

func (o origin) add(b familyBatch) {
	ids := b.IDs
	for i, name := range b.Names {
		for _, id := range ids[:b.Sizes[i]] {
			o.families[id] = name
		}
		ids = ids[b.Sizes[i]:]
	}
}

func (o origin) familyOf(id string) string { return o.families[intake.DigestOfID([]byte(id))] }

// saveOrigin must come before the input is settled.
func saveOrigin(local *jobdir.Job, in *intake.Input) error {
	return replaceFile(filepath.Join(local.Dir(), originFile), func(w io.Writer) error {
		sum := crc32.NewIEEE()
		values := gob.NewEncoder(io.MultiWriter(w, sum))
		if err := values.Encode(idColumnOf(in)); err != nil {
			return err
		}
		if err := eachFamilyBatch(in, func(b familyBatch) error { return values.Encode(b) }); err != nil {
			return err
		}
		_, err := w.Write(sum.Sum(nil))
		return err
	})
}

// loadOrigin returns no families, not even an empty map, for a job that kept none.
func loadOrigin(local *jobdir.Job, withFamilies bool) (o origin, err error) {
	path := filepath.Join(local.Input().Dir(), originFile)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return o, nil
	} else if err != nil {
		return o, err
	}
	end := len(data) - crc32.Size
	if end < 0 || crc32.ChecksumIEEE(data[:end]) != binary.BigEndian.Uint32(data[end:]) {
		return o, exitErrorf(exitFailed, "%s is damaged: restore the job's folder from a backup, or remove that file", path)
	}
	rest := bytes.NewReader(data[:end])
	values := gob.NewDecoder(rest)
	o.families, err = map[uint64]string{}, values.Decode(&o.idColumn)
	for withFamilies && err == nil && rest.Len() > 0 {
		var b familyBatch
		if err = values.Decode(&b); err == nil {
			o.add(b)
		}
	}
	return o, err
}
