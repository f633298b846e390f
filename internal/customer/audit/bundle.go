package audit

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"

	"capline/internal/base/codec"
	"capline/internal/proto/api"
	"capline/internal/proto/job"
	"capline/internal/proto/pack"
)

const (
	bundleMagic = "capline audit bundle\n"
	// A job in one piece keeps the first version, which earlier releases read.
	bundleVersion, slicedVersion = 1, 2
	// betweenNotes parts the slices' signed notes in a job's checkpoint.
	betweenNotes = "-- next slice --\n"

	// MaxBundleBytes is the size of the largest bundle, which is several times that of the largest job's.
	MaxBundleBytes = 1<<31 - 1
	// maxRecords allows a record for every merge and checkpoint of a long life, and bounds the Merkle tree's memory.
	maxRecords = 1 << 22
	// maxProofBytes bounds the keys, the proof and the checkpoint.
	maxProofBytes      = 4 << 10
	maxCheckpointBytes = job.MaxSlices * maxProofBytes
)

// A Bundle is all that an audit needs. It holds no document, document ID, result or secret key,
// but its Proof reveals the job's seed, so it stays with the customer until the job has ended.
type Bundle struct {
	// Keys is the JSON form of the cluster's attest.Public.
	Keys       []byte
	Manifest   []byte
	Proof      []byte
	Checkpoint []byte
	Records    [][]byte
	// Later has the other slices of a job that was cut into some. All of the above is then the first slice's.
	Later []*Bundle
}

func (b *Bundle) slices() []*Bundle { return append([]*Bundle{b}, b.Later...) }

// checkpoints returns the job's checkpoint, which has each slice's note.
func (b *Bundle) checkpoints() []byte {
	var notes [][]byte
	for _, slice := range b.slices() {
		notes = append(notes, slice.Checkpoint)
	}
	return bytes.Join(notes, []byte(betweenNotes))
}

// Encode returns the bundle as a file holds it.
func (b *Bundle) Encode() []byte {
	data := append([]byte(bundleMagic), bundleVersion)
	if len(b.Later) > 0 {
		data = codec.AppendLen(append([]byte(bundleMagic), slicedVersion), len(b.Later))
	}
	for _, slice := range b.slices() {
		for _, field := range [][]byte{slice.Keys, slice.Manifest, slice.Proof, slice.Checkpoint} {
			data = codec.AppendBytes(data, field)
		}
		data = codec.AppendLen(data, len(slice.Records))
		for _, record := range slice.Records {
			data = codec.AppendBytes(data, record)
		}
	}
	return data
}

var errNotBundle = errors.New("it is not an audit bundle, which `capline audit JOB --save FILE` writes")

// DecodeBundle reads what Encode wrote. The bundle aliases data.
func DecodeBundle(data []byte) (*Bundle, error) {
	rest, isBundle := bytes.CutPrefix(data, []byte(bundleMagic))
	if !isBundle {
		return nil, errNotBundle
	}
	r := codec.NewReader(rest)
	later := 0
	switch version := codec.Uint[uint8](&r); {
	case version == slicedVersion:
		if later = r.Len(job.MaxSlices - 1); later == 0 {
			r.Fail()
		}
	case version != bundleVersion && r.Err() == nil:
		return nil, fmt.Errorf("it is a bundle of version %d, and this capline reads up to version %d: upgrade it", version, slicedVersion)
	}
	b := readSlice(&r, len(data))
	for range later {
		b.Later = append(b.Later, readSlice(&r, len(data)))
	}
	if r.Done() != nil {
		return nil, errors.New("it is cut short or damaged: get another copy")
	}
	return b, nil
}

func readSlice(r *codec.Reader, longestRecord int) *Bundle {
	b := &Bundle{
		Keys: r.Bytes(maxProofBytes), Manifest: r.Bytes(pack.MaxManifestBytes),
		Proof: r.Bytes(maxProofBytes), Checkpoint: r.Bytes(maxProofBytes),
	}
	for n := r.Len(maxRecords); n > 0 && r.Err() == nil; n-- {
		record := r.Bytes(longestRecord)
		if len(record) == 0 {
			r.Fail()
		}
		b.Records = append(b.Records, record)
	}
	return b
}

// ReadBundle reads a bundle from a file.
func ReadBundle(path string) (*Bundle, error) {
	data, err := readFile(path)
	if err != nil {
		return nil, err
	}
	bundle, err := DecodeBundle(data)
	if err != nil {
		return nil, unusable(path, err)
	}
	return bundle, nil
}

// ReadCheckpoint reads a checkpoint from its own file, even one that mail or an editor has saved again, or from a bundle.
func ReadCheckpoint(path string) (Checkpoint, error) {
	data, err := readFile(path)
	if err != nil {
		return Checkpoint{}, err
	}
	bundle, err := DecodeBundle(data)
	switch {
	case err == nil:
		return Checkpoint{path, bundle.checkpoints()}, nil
	case !errors.Is(err, errNotBundle):
		return Checkpoint{}, unusable(path, err)
	}
	text := bytes.TrimSpace(bytes.TrimPrefix(data, []byte("\uFEFF")))
	return Checkpoint{path, append(bytes.ReplaceAll(text, []byte("\r\n"), []byte("\n")), '\n')}, nil
}

// readFile reads a bundle whole, and of anything else only as much as a checkpoint could be.
func readFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, api.Errorf(api.Invalid, "%v", err)
	}
	defer func() { _ = file.Close() }() // It was only read.
	var data bytes.Buffer
	if _, err = data.ReadFrom(io.LimitReader(file, maxCheckpointBytes)); err == nil && bytes.HasPrefix(data.Bytes(), []byte(bundleMagic)) {
		if info, err := file.Stat(); err == nil {
			if info.Size() > MaxBundleBytes {
				return nil, unusable(path, errors.New("it is over the limit of 2 GiB"))
			}
			data.Grow(int(info.Size()))
		}
		_, err = data.ReadFrom(io.LimitReader(file, MaxBundleBytes-maxCheckpointBytes))
	}
	if err != nil {
		return nil, unusable(path, err)
	}
	return data.Bytes(), nil
}

func unusable(path string, cause error) error {
	return api.Errorf(api.Invalid, "%s cannot be used: %v", path, cause)
}
