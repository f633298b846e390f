package spec

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
)

const (
	// MaxDataBytes is the size of the largest data.
	MaxDataBytes = 32 << 30
	// DataPartBytes is the size of each part of it but the last. Parts are stored, sent and checked one by one.
	DataPartBytes = 4 << 20
)

// Data names a file that a module reads, such as a model's weights. It is not sealed, and not under the cap.
type Data struct {
	// SHA256 is that of the whole file, which has so many Bytes.
	SHA256 Hash   `json:"sha256"`
	Bytes  uint64 `json:"bytes"`
	// Index is the SHA-256 of the list of its parts' SHA-256.
	Index Hash `json:"index"`
}

// A DataID is short for a file of data, where a machine tells which it has.
type DataID uint64

// ID covers all of d, so that one job cannot give another's data a false size or index.
func (d Data) ID() DataID {
	sum := sha256.Sum256(binary.BigEndian.AppendUint64(append(d.SHA256[:], d.Index[:]...), d.Bytes))
	return DataID(binary.BigEndian.Uint64(sum[:]))
}

// IsZero reports whether there is no data.
func (d Data) IsZero() bool { return d == Data{} }

// Parts counts the file's parts.
func (d Data) Parts() int { return int((d.Bytes + DataPartBytes - 1) / DataPartBytes) }

// Part returns where a part lies in the file.
func (d Data) Part(number int) (offset, size int64) {
	offset = int64(number) * DataPartBytes
	return offset, min(DataPartBytes, int64(d.Bytes)-offset)
}

// ModuleMemory is the most bytes that one call of the function's module may have, its data included.
func (s Spec) ModuleMemory() int64 {
	if s.IsBuiltIn() {
		return 0
	}
	return int64(s.WithDefaults().MemoryMiB)<<20 + int64(s.Data.Bytes)
}

func (s Spec) validateData() error {
	switch {
	case s.Data.IsZero():
		return nil
	case s.IsBuiltIn():
		return errors.New("the built-in classifier reads no data")
	case s.Data.Bytes == 0 || s.Data.Bytes > MaxDataBytes:
		return fmt.Errorf("a function's data has 1 to %d bytes, not %d", int64(MaxDataBytes), s.Data.Bytes)
	}
	return nil
}
