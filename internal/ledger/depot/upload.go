package depot

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"hash"
	"os"
	"path/filepath"
	"sync"
	"time"

	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
)

// abandonedAfter is how long an upload may go without growing.
const abandonedAfter = 2 * time.Minute

// An upload is the records of one result that come in several chunks. Whoever takes it out of Intake.uploads must discard it.
type upload struct {
	task   ident.Task
	stub   []byte
	length int
	room   *room
	path   string
	// Both of these drop it. They are set before the intake's lock is released.
	abandon *time.Timer
	unwatch func() bool

	mu        sync.Mutex
	sum       hash.Hash
	written   int
	discarded bool
}

func (u *upload) isOf(report *exchange.Report) bool {
	return u.task == report.Task && bytes.Equal(u.stub, report.Sealed)
}

func (u *upload) discard() {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.discarded = true
	u.abandon.Stop()
	u.unwatch()
	_ = os.Remove(u.path) // One that stays goes at the next start.
	u.room.release()
}

// takes reports whether a chunk has something new, and leaves no gap. So chunks may be repeated, and come in any order.
// The caller holds the lock.
func (u *upload) takes(chunk *exchange.Chunk) bool {
	return !u.discarded && int(chunk.Offset) <= u.written && u.written < chunk.End() && chunk.End() <= u.length
}

// lengthWith is how many bytes the upload will have once it has been given a chunk.
func (u *upload) lengthWith(chunk *exchange.Chunk) int64 {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.takes(chunk) {
		return int64(chunk.End())
	}
	return int64(u.written)
}

func (u *upload) append(chunk *exchange.Chunk) (written int, sum ident.Hash, _ error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.takes(chunk) {
		fresh := chunk.Bytes[u.written-int(chunk.Offset):]
		file, err := os.OpenFile(u.path, os.O_WRONLY|os.O_CREATE, 0o600)
		if err != nil {
			return 0, sum, err
		}
		_, err = file.WriteAt(fresh, int64(u.written))
		if err := errors.Join(err, file.Close()); err != nil {
			return 0, sum, err
		}
		u.sum.Write(fresh)
		u.written += len(fresh)
		u.abandon.Reset(abandonedAfter)
	}
	return u.written, ident.Hash(u.sum.Sum(nil)), nil
}

// extend adds an arrival's chunk to its machine's upload.
func (in *Intake) extend(machine ident.Machine, e ident.Enrollment, a *arrival) {
	a.state = refused
	u := in.uploadOf(machine, e, a)
	if u == nil || !u.room.grow(u.lengthWith(a.Chunk)) {
		return
	}
	switch written, sum, err := u.append(a.Chunk); {
	case err != nil:
		in.noteNoDisk(u.length, err)
		in.drop(machine, u)
	case written < u.length:
		a.state, a.offset = unfinished, written
	case in.takeOut(machine, u):
		a.upload = u
		a.judge(sum)
	}
}

// current returns the machine's upload, if it has one.
func (in *Intake) current(machine ident.Machine) *upload {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.uploads[machine]
}

// uploadOf returns the machine's upload of a report, which replaces any other of its, or nil if there is no room for it.
func (in *Intake) uploadOf(machine ident.Machine, e ident.Enrollment, a *arrival) *upload {
	u := in.current(machine)
	if u != nil && u.isOf(a.Report) {
		return u
	} else if u != nil {
		in.drop(machine, u)
	}
	if in.hasItsShareOfSpool() {
		return nil
	}
	u = &upload{task: a.Task, stub: bytes.Clone(a.Sealed), length: a.length(), path: filepath.Join(in.spool.dir, rand.Text()), sum: sha256.New()}
	drop := func() { in.drop(machine, u) }
	var err error
	u.room, err = in.spool.open(e, int64(u.length), drop)
	if err != nil {
		in.noteNoDisk(u.length, err)
	}
	if u.room == nil {
		return nil
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.uploads[machine] != nil { // Another of its letters has come meanwhile.
		u.room.release()
		return nil
	}
	in.uploads[machine], u.abandon, u.unwatch = u, time.AfterFunc(abandonedAfter, drop), context.AfterFunc(in.ctx, drop)
	return u
}

func (in *Intake) takeOut(machine ident.Machine, u *upload) (taken bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if taken = in.uploads[machine] == u; taken {
		delete(in.uploads, machine)
	}
	return taken
}

func (in *Intake) drop(machine ident.Machine, u *upload) {
	if in.takeOut(machine, u) {
		u.discard()
	}
}
