package store

import (
	"errors"
	"fmt"
	"io"

	"capline/internal/ledger/replica/internal/wire"
)

const (
	snapshotMagic = "Capline snapshot"
	chunkSize     = 256 << 10
	// syncEvery keeps a large snapshot from building a backlog of dirty pages
	// that the log's next fsync would have to wait for.
	syncEvery = 4 << 20

	// After the first frame, each starts with one of these.
	moreChunks, lastChunk = 0, 1
)

// Snapshot describes a snapshot file. The zero value means that there is none.
type Snapshot struct {
	wire.Position
	Digest     wire.Digest
	Membership wire.Membership
	Size       int64
}

// Point returns the last entry that it has.
func (s Snapshot) Point() wire.Point { return wire.Point{Position: s.Position, Digest: s.Digest} }

// SaveSnapshot durably stores the state that write produces, and returns s with
// its size. Concurrent calls must differ in scratch, a name for the partial file.
func SaveSnapshot(fs FS, scratch string, s Snapshot, write func(io.Writer) error) (Snapshot, error) {
	partial := partialPrefix + scratch
	file, err := fs.Create(partial)
	if err != nil {
		return s, err
	}
	w := &snapshotWriter{file: file}
	if err := errors.Join(w.writeAll(s, write), file.Close()); err != nil {
		_ = fs.Remove(partial) // failing that, the next boot removes it
		return s, err
	}
	s.Size = w.offset
	if err := fs.Rename(partial, snapshotName(s.Index)); err != nil {
		return s, err
	}
	return s, fs.Sync()
}

type snapshotWriter struct {
	file           File
	frame          []byte
	offset, synced int64
	err            error
}

func (w *snapshotWriter) writeAll(s Snapshot, write func(io.Writer) error) error {
	w.frame = wire.AppendUints(appendFormat(startFrame(nil), snapshotMagic), s.Term, s.Index)
	w.frame = append(wire.AppendMembership(w.frame, s.Membership), s.Digest[:]...)
	w.flush()
	if err := write(w); err != nil {
		return err
	}
	w.frame[frameHeaderSize] = lastChunk
	w.flush()
	if w.err != nil {
		return w.err
	}
	return w.file.Sync()
}

func (w *snapshotWriter) Write(p []byte) (n int, err error) {
	for n < len(p) && w.err == nil {
		part := min(len(p)-n, chunkSize-len(w.frame))
		w.frame = append(w.frame, p[n:n+part]...)
		n += part
		if len(w.frame) == chunkSize {
			w.flush()
		}
	}
	return n, w.err
}

func (w *snapshotWriter) flush() {
	if w.err == nil {
		_, w.err = w.file.WriteAt(sealFrame(w.frame, w.offset), w.offset)
	}
	w.offset += int64(len(w.frame))
	if w.err == nil && w.offset-w.synced >= syncEvery {
		w.err, w.synced = w.file.Sync(), w.offset
	}
	w.frame = append(startFrame(w.frame), moreChunks)
}

// SnapshotReader streams a snapshot's state. It yields only bytes whose checksum
// it has verified, and io.EOF only at the true end.
type SnapshotReader struct {
	Snapshot
	frames frameReader
	chunk  []byte
	err    error
}

// ReadSnapshot starts to read a snapshot file from a disk or a connection.
func ReadSnapshot(file io.Reader) (*SnapshotReader, error) {
	r := &SnapshotReader{frames: frameReader{source: file}}
	header, err := r.frames.format(snapshotMagic)
	if err != nil {
		return nil, err
	}
	d := wire.NewDecoder(header)
	r.Position, r.Membership = d.Position(), d.Membership()
	if d.More() { // older snapshots have none
		r.Digest = d.Digest()
	}
	return r, d.Finish()
}

func (r *SnapshotReader) Read(p []byte) (int, error) {
	for len(r.chunk) == 0 {
		if r.err != nil {
			return 0, r.err
		}
		var payload []byte
		payload, r.err = r.frames.next()
		if r.err != nil {
			return 0, r.err
		}
		r.chunk = payload[1:]
		if payload[0] == lastChunk {
			r.err = io.EOF
		}
	}
	n := copy(p, r.chunk)
	r.chunk = r.chunk[n:]
	return n, nil
}

// Save stores the rest of the stream in fs, as SaveSnapshot does.
func (r *SnapshotReader) Save(fs FS, scratch string) (Snapshot, error) {
	return SaveSnapshot(fs, scratch, r.Snapshot, func(w io.Writer) error {
		_, err := io.Copy(w, r)
		return err
	})
}

// SnapshotFile is an open snapshot, which stays readable if it is pruned.
type SnapshotFile struct {
	io.Closer
	name string
	raw  *io.SectionReader
}

// OpenSnapshot opens the snapshot taken at index.
func OpenSnapshot(fs FS, index uint64) (*SnapshotFile, error) {
	name := snapshotName(index)
	file, err := fs.Open(name)
	if err != nil {
		return nil, err
	}
	size, err := file.Size()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &SnapshotFile{Closer: file, name: name, raw: io.NewSectionReader(file, 0, size)}, nil
}

// Bytes returns the file as it is, unverified.
func (f *SnapshotFile) Bytes() io.Reader { return io.NewSectionReader(f.raw, 0, f.raw.Size()) }

// Stream passes the state to use, if that is not nil, and verifies the whole
// file. It also copies the file to copyTo, for ReadSnapshot. Call it once.
func (f *SnapshotFile) Stream(copyTo io.Writer, use func(io.Reader) error) (Snapshot, error) {
	r, err := ReadSnapshot(io.TeeReader(f.raw, copyTo))
	if err == nil && use != nil {
		err = use(r)
	}
	if err == nil {
		_, err = io.Copy(io.Discard, r)
	}
	if err != nil {
		return Snapshot{}, fmt.Errorf("%s: %w", f.name, err)
	}
	r.Size = f.raw.Size()
	return r.Snapshot, nil
}
