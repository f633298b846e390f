package pack

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"capline/internal/base/blob"
	"capline/internal/proto/ident"
	"capline/internal/proto/spec"
)

const (
	maxIndexBytes = spec.MaxDataBytes / spec.DataPartBytes * sha256.Size
	// hashBlock divides a part.
	hashBlock = spec.DataPartBytes / 2
	// mostHashers are as quick as any disk.
	mostHashers = 8
)

// An Index lists the SHA-256 of each part of a function's data. With it, a part can be checked as soon as it arrives.
type Index []ident.Hash

// IndexData reads a function's data, and returns its name and its index.
// No second core shortens the hash of the whole, so the parts are read and hashed beside it.
func IndexData(file io.Reader) (d spec.Data, index Index, err error) {
	whole, part := sha256.New(), sha256.New()
	var hashing sync.WaitGroup
	block, next := make([]byte, hashBlock), make([]byte, hashBlock)
	for size := hashBlock; size == hashBlock; block, next = next, block {
		size, err = io.ReadFull(file, block)
		hashing.Wait()
		if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
			return spec.Data{}, nil, err
		}
		if size > 0 && d.Bytes > 0 && d.Bytes%spec.DataPartBytes == 0 {
			index = append(index, ident.Hash(part.Sum(nil)))
			part.Reset()
		}
		d.Bytes += uint64(size)
		if d.Bytes > spec.MaxDataBytes {
			return spec.Data{}, nil, fmt.Errorf("it has more than %d bytes", int64(spec.MaxDataBytes))
		}
		read := block[:size]
		hashing.Go(func() { whole.Write(read) })
		hashing.Go(func() { part.Write(read) })
	}
	hashing.Wait()
	if d.Bytes > 0 {
		index = append(index, ident.Hash(part.Sum(nil)))
	}
	d.SHA256, d.Index = spec.Hash(whole.Sum(nil)), sha256.Sum256(index.Encode())
	return d, index, nil
}

// HashParts returns the index of what a file holds in the places of d's parts, on at most so many cores, or on several for zero.
// A part that is cut short has no hash.
func HashParts(ctx context.Context, file io.ReaderAt, d spec.Data, cores int) (Index, error) {
	found := make(Index, d.Parts())
	var taken atomic.Int64
	hashers, ctx := errgroup.WithContext(ctx)
	for range min(len(found), cmp.Or(cores, runtime.GOMAXPROCS(0)), mostHashers) {
		hashers.Go(func() error {
			buffer := make([]byte, min(d.Bytes, 128<<10))
			for number := int(taken.Add(1) - 1); number < len(found) && ctx.Err() == nil; number = int(taken.Add(1) - 1) {
				offset, size := d.Part(number)
				hash := sha256.New()
				read, err := io.CopyBuffer(hash, io.NewSectionReader(file, offset, size), buffer)
				if err != nil {
					return err
				} else if read == size {
					hash.Sum(found[number][:0])
				}
			}
			return ctx.Err()
		})
	}
	return found, hashers.Wait()
}

// IsOf reports whether this is the index of d.
func (x Index) IsOf(d spec.Data) bool {
	return len(x) == d.Parts() && sha256.Sum256(x.Encode()) == d.Index && !slices.Contains(x, ident.Hash{})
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
	home, err := FindData(ctx, store, m.Job)
	if err != nil {
		return err
	}
	encoded, err := home.Read(ctx, store, DataIndexes, ident.Hash(d.Index))
	if errors.Is(err, blob.ErrNotFound) || errors.Is(err, ErrDamagedData) || home.IsShared() && home.Copy.Index != ident.Hash(d.Index) {
		return lacking
	} else if err != nil {
		return err
	}
	index, err := OpenIndex(d, encoded)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	stored, err := home.Sizes(ctx, store, index)
	for number, found := range stored {
		if _, size := d.Part(number); found == 0 {
			return lacking
		} else if found != size {
			return fmt.Errorf("%w: blob %s has %d bytes, and the job's data has %d there", ErrInvalid, home.Key(DataParts, index[number]), found, size)
		}
	}
	return err
}
