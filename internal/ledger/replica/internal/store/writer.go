package store

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"capline/internal/ledger/replica/internal/wire"
)

const segmentMagic = "Capline log segment"

// HardState is what Raft keeps beside its log.
type HardState struct{ Term, Vote, Commit uint64 }

// Append is one step of the log: entries replace whatever followed Prev. Each
// step is complete in itself, so that replay can tell a gap and start after it.
type Append struct {
	Hard    HardState
	Prev    wire.Position
	Entries []*pb.Entry
}

// Location is where a frame of the log starts. The zero value means nowhere yet.
type Location struct {
	segment uint64
	offset  int64
}

// Written says where a call to Writer.Write put its frame.
type Written struct {
	Location
	end int64
}

// Writer appends to the log's segments. It starts a new one at every boot.
type Writer struct {
	fs          FS
	segmentSize int64
	number      uint64
	file        File
	offset      int64
	frame       []byte
}

// Write makes appends durable. They share one frame and one fsync, so a crash can
// tear only a file's last frame. After an error the Writer must not be used.
func (w *Writer) Write(appends []Append) (Written, error) {
	if w.file == nil || w.offset >= w.segmentSize {
		if err := w.startSegment(); err != nil {
			return Written{}, err
		}
	}
	w.frame = startFrame(w.frame)
	for _, a := range appends {
		w.frame = wire.AppendUints(w.frame, a.Hard.Term, a.Hard.Vote, a.Hard.Commit, a.Prev.Term, a.Prev.Index)
		w.frame = wire.AppendEntries(w.frame, a.Entries)
	}
	at := Location{segment: w.number, offset: w.offset}
	err := w.writeFrame()
	return Written{Location: at, end: w.offset}, err
}

func (w *Writer) writeFrame() error {
	_, err := w.file.WriteAt(sealFrame(w.frame, w.offset), w.offset)
	if err == nil {
		err = w.file.Sync()
	}
	if err != nil {
		// After a failed fsync the page cache may show bytes that the disk lacks,
		// and the next boot must not take them for durable.
		_ = w.file.Truncate(w.offset)
		return err
	}
	w.offset += int64(len(w.frame))
	return nil
}

func (w *Writer) startSegment() error {
	if err := w.Close(); err != nil {
		return err
	}
	w.number++
	file, err := w.fs.CreateLog(segmentName(w.number))
	if err != nil {
		return err
	}
	w.file, w.offset, w.frame = file, 0, appendFormat(startFrame(nil), segmentMagic)
	if err := w.writeFrame(); err != nil {
		return err
	}
	return w.fs.Sync()
}

// Close closes the current segment.
func (w *Writer) Close() error {
	if w.file == nil {
		return nil
	}
	file := w.file
	w.file = nil
	return file.Close()
}

func decodeAppends(payload []byte) ([]Append, error) {
	var appends []Append
	d := wire.NewDecoder(payload)
	for d.More() {
		a := Append{Hard: HardState{Term: d.Uint(), Vote: d.Uint(), Commit: d.Uint()}, Prev: d.Position()}
		a.Entries = d.Entries(a.Prev.Index)
		appends = append(appends, a)
	}
	return appends, d.Finish()
}
