package pack

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"

	"capline/internal/base/blob"
	"capline/internal/proto/ident"
	"capline/internal/proto/spec"
)

const maxIndexBytes = spec.MaxDataBytes / spec.DataPartBytes * sha256.Size

// An Index lists the SHA-256 of each part of a function's data. With it, a part can be checked as soon as it arrives.
type Index []ident.Hash

// IndexData reads a function's data, and returns its name and its index.
func IndexData(file io.Reader) (d spec.Data, index Index, err error) {
	whole, part := sha256.New(), sha256.New()
	for size := int64(spec.DataPartBytes); size == spec.DataPartBytes; part.Reset() {
		if size, err = io.Copy(io.MultiWriter(whole, part), io.LimitReader(file, spec.DataPartBytes)); err != nil {
			return spec.Data{}, nil, err
		}
		if d.Bytes += uint32(size); d.Bytes > spec.MaxDataBytes {
			return spec.Data{}, nil, fmt.Errorf("it has more than %d bytes", spec.MaxDataBytes)
		} else if size > 0 {
			index = append(index, ident.Hash(part.Sum(nil)))
		}
	}
	d.SHA256, d.Index = spec.Hash(whole.Sum(nil)), sha256.Sum256(index.Encode())
	return d, index, nil
}

// Encode returns the index as it is stored.
func (x Index) Encode() (encoded []byte) {
	for _, hash := range x {
		encoded = append(encoded, hash[:]...)
	}
	return encoded
}

// ErrWrongData marks an index or a part that is not the one that a job pins.
var ErrWrongData = errors.New("the function's data does not match its hash")

// DecodeIndex returns the hashes in a stored index, unchecked.
func DecodeIndex(encoded []byte) (x Index) {
	for hash := range slices.Chunk(encoded[:len(encoded)/sha256.Size*sha256.Size], sha256.Size) {
		x = append(x, ident.Hash(hash))
	}
	return x
}

// OpenIndex returns the index of d, if that is what encoded holds.
func OpenIndex(d spec.Data, encoded []byte) (Index, error) {
	if sha256.Sum256(encoded) != d.Index || len(encoded) != d.Parts()*sha256.Size {
		return nil, ErrWrongData
	}
	return DecodeIndex(encoded), nil
}

// CheckData reports whether the store has all of the job's data, if it has any.
func (m *Manifest) CheckData(ctx context.Context, store blob.Store) error {
	d, lacking := m.Terms.Function.Data, fmt.Errorf("%w: the store lacks some of the function's data; submit again to upload it", ErrInvalid)
	if d.IsZero() {
		return nil
	}
	encoded, err := DataIndexes.Read(ctx, store, m.Job, ident.Hash(d.Index))
	if errors.Is(err, blob.ErrNotFound) {
		return lacking
	} else if err != nil {
		return err
	}
	index, err := OpenIndex(d, encoded)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	sizes := map[string]int64{}
	for info, err := range store.List(ctx, Prefix(m.Job)+"/"+string(DataParts)) {
		if err != nil {
			return err
		}
		sizes[info.Key] = info.Size
	}
	for number, hash := range index {
		if _, size := d.Part(number); sizes[DataParts.Key(m.Job, hash)] != size {
			return lacking
		}
	}
	return nil
}
