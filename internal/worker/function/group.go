package function

import (
	"encoding/binary"
	"fmt"

	"capline/internal/proto/spec"
)

// A group's plaintext is a version byte, then each document as a varint length
// and its bytes. It holds no IDs or file names: those stay with the customer.
const groupVersion = 1

// MaxGroupPlaintext bounds what AppendGroup adds to its destination.
const MaxGroupPlaintext = 1 + spec.MaxGroupDocs*binary.MaxVarintLen32 + spec.MaxGroupBytes

// AppendGroup appends the plaintext of a group to dst. It fails if the group is
// empty or past spec's limits.
func AppendGroup(dst []byte, docs [][]byte) ([]byte, error) {
	if err := checkGroup(docs); err != nil {
		return dst, err
	}
	dst = append(dst, groupVersion)
	for _, doc := range docs {
		dst = appendField(dst, doc)
	}
	return dst, nil
}

// DecodeGroup returns the documents of a group's plaintext, as slices of it.
// It reuses the storage of scratch, which may be nil.
func DecodeGroup(scratch [][]byte, plaintext []byte) ([][]byte, error) {
	if len(plaintext) == 0 || plaintext[0] != groupVersion {
		return nil, fmt.Errorf("%w: the group is not in format version %d; upgrade capline", ErrBadInput, groupVersion)
	}
	docs := scratch[:0]
	for rest := plaintext[1:]; len(rest) > 0 && len(docs) <= spec.MaxGroupDocs; {
		doc, after, ok := cutField(rest)
		if !ok {
			return nil, fmt.Errorf("%w: the group is cut short", ErrBadInput)
		}
		docs, rest = append(docs, doc), after
	}
	if err := checkGroup(docs); err != nil {
		return nil, err
	}
	return docs, nil
}

func checkGroup(docs [][]byte) error {
	if len(docs) == 0 || len(docs) > spec.MaxGroupDocs {
		return fmt.Errorf("%w: a group holds 1 to %d documents", ErrBadInput, spec.MaxGroupDocs)
	}
	size := 0
	for _, doc := range docs {
		size += len(doc)
		if size > spec.MaxGroupBytes {
			return fmt.Errorf("%w: a group holds at most %d MiB", ErrBadInput, spec.MaxGroupBytes>>20)
		}
	}
	return nil
}

func appendField[T string | []byte](dst []byte, field T) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(field))), field...)
}

func cutField(b []byte) (field, rest []byte, ok bool) {
	size, b, ok := cutNumber(b)
	if !ok || size > uint64(len(b)) {
		return nil, nil, false
	}
	return b[:size:size], b[size:], true
}

func cutNumber(b []byte) (number uint64, rest []byte, ok bool) {
	number, width := binary.Uvarint(b)
	if width <= 0 {
		return 0, nil, false
	}
	return number, b[width:], true
}
