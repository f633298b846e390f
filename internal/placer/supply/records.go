package supply

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"capline/internal/base/blob"
	"capline/internal/base/codec"
	"capline/internal/proto/pack"
)

// readsPerHand is how many of one hand's records are read from the store at once.
const readsPerHand = 8

// TryAppend appends the record of each group to dst as codec.AppendBytes does, without waiting for the store.
// A record that would take the hand past MaxAttached is left empty. If any record is not at hand,
// TryAppend returns dst as it was and false: make a Hand then.
func (s *Supply) TryAppend(dst []byte, job Job, groups []uint32) ([]byte, bool) {
	return s.tryAppend(dst, job, groups, MaxAttached)
}

func (s *Supply) tryAppend(dst []byte, job Job, groups []uint32, room int) ([]byte, bool) {
	if len(groups) == 0 {
		return dst, true
	}
	k := (*s.stocks.Load())[job]
	if k == nil {
		return dst, false
	}
	full, err := k.appendResident(dst, groups, room)
	if err != nil {
		return dst, false
	}
	k.reads.Add(int64(len(groups)))
	return full, true
}

// Fitting returns how many of a job's average records make so many bytes, or 0 if the job is not known yet.
func (s *Supply) Fitting(job Job, bytes int) int {
	k := (*s.stocks.Load())[job]
	if k == nil {
		return 0
	}
	return k.fitting(bytes)
}

func (k *stock) fitting(bytes int) int { return int(uint64(bytes) * uint64(k.groups) / k.bytes) }

// A Hand is some records on their way, for when TryAppend does not have them all.
type Hand struct {
	job    Job
	groups []uint32
	// Those that are still missing are nil.
	records []*buffer
	room    budget
	// declined is set if a keeper has left some of them to the store.
	declined atomic.Bool
}

// NewHand returns a hand with no records yet. Complete must be called on it.
func NewHand(job Job, groups []uint32) *Hand {
	return &Hand{job: job, groups: groups, records: make([]*buffer, len(groups)), room: budget{limit: MaxAttached}}
}

// appendTo releases the records as it appends them.
func (h *Hand) appendTo(dst []byte) []byte {
	total := 0
	for _, record := range h.records {
		if record != nil {
			total += binary.MaxVarintLen32 + len(record.bytes)
		}
	}
	dst = slices.Grow(dst, total)
	for _, record := range h.records {
		if record == nil {
			dst = codec.AppendLen(dst, 0)
			continue
		}
		dst = codec.AppendBytes(dst, record.bytes)
		record.release()
	}
	return dst
}

// Complete is TryAppend that waits for the store, for a bounded time. It appends something for every group even
// when it fails: a record that could not be read is left empty, and the error tells why.
func (s *Supply) Complete(ctx context.Context, dst []byte, h *Hand) (_ []byte, err error) {
	if slices.Contains(h.records, nil) {
		line := s.hands
		if s.isDetour(h) {
			line = s.detours
		}
		err = line.run(ctx, func(ctx context.Context) error { return s.gather(ctx, h, s.read) })
	} else if k := (*s.stocks.Load())[h.job]; k != nil {
		k.reads.Add(int64(len(h.groups)))
	}
	if err != nil && ctx.Err() == nil {
		s.warn("records could not be attached; machines will ask for them again", "job", h.job.ID, "error", err)
	}
	return h.appendTo(dst), err
}

// A reader returns a group's record, or nil if there is no room for it.
type reader func(ctx context.Context, k *stock, f *shelf, group uint32, room *budget) (*buffer, error)

// gather fills in the records that it can read and that fit in a hand.
func (s *Supply) gather(ctx context.Context, h *Hand, read reader) error {
	k, err := s.open(ctx, h.job)
	if err != nil {
		return err
	}
	k.reads.Add(int64(len(h.groups)))
	var reads errgroup.Group
	reads.SetLimit(readsPerHand)
	for i, group := range h.groups {
		if h.records[i] != nil {
			continue
		}
		reads.Go(func() (err error) {
			f := k.shelfOf(group)
			if f == nil {
				return errNoSuchGroup
			}
			h.records[i], err = read(ctx, k, f, group, &h.room)
			return err
		})
	}
	return reads.Wait()
}

// read takes a record from wherever is cheapest.
func (s *Supply) read(ctx context.Context, k *stock, f *shelf, group uint32, room *budget) (*buffer, error) {
	kept := s.keepers.Of(k.job.ID, f.stripe.number) == nil
	if kept {
		s.awaitLoad(ctx, k, f)
	}
	record, err := s.readResident(k, f, group, room)
	if err == nil {
		return record, nil
	}
	record, err = s.readRanged(ctx, k, f, group, room)
	if record != nil && (kept || f.stripe.isGivenUp(time.Now()) && s.hasRoomForCopies()) {
		s.chargeRent(k, f, requestBytes+len(record.bytes))
	}
	return record, err
}

// readKept takes a record from the cache alone, for a placer that counts on this one to keep it.
func (s *Supply) readKept(ctx context.Context, k *stock, f *shelf, group uint32, room *budget) (*buffer, error) {
	if f.rent.Load() < 0 { // A loan that is refused stands for a ranged read, or a pack that had failed would never be tried again.
		f.rent.Add(requestBytes)
	}
	if !s.awaitLoad(ctx, k, f) && !k.holds(f) {
		return nil, errNoRoom
	}
	return s.readResident(k, f, group, room)
}

func (s *Supply) readResident(k *stock, f *shelf, group uint32, room *budget) (*buffer, error) {
	record, err := k.copyResident(group, MaxAttached)
	if errors.Is(err, pack.ErrDamaged) {
		s.distrust(k, f)
	}
	if err == nil && !room.take(int64(len(record.bytes))) {
		record.release()
		return nil, nil
	}
	return record, err
}

func (k *stock) copyResident(group uint32, room int) (*buffer, error) {
	record := newBuffer()
	framed, err := k.appendResident(record.space[:0], []uint32{group}, room)
	if err != nil {
		record.release()
		return nil, err
	}
	r := codec.NewReader(framed)
	record.space, record.bytes = framed, r.Bytes(room)
	return record, nil
}

// readRanged reads one record from the store, or returns nil if there is no room for it.
func (s *Supply) readRanged(ctx context.Context, k *stock, f *shelf, group uint32, room *budget) (*buffer, error) {
	record, err := s.readEntry(ctx, k, f, group, room)
	if isDamage(err) { // The fault may lie in the kept index, or have happened on the way.
		s.distrust(k, f)
		record, err = s.readEntry(ctx, k, f, group, room)
	}
	switch {
	case isDamage(err):
		s.damaged.Add(1)
		return nil, fmt.Errorf("group %d in blob %s: %w; restore that blob from a backup, or cancel the job and submit it anew", group, f.key(), pack.ErrDamaged)
	case err != nil:
		return nil, fmt.Errorf("reading group %d: %w", group, err)
	}
	return record, nil
}

func isDamage(err error) bool {
	return errors.Is(err, pack.ErrDamaged) || errors.Is(err, blob.ErrRange)
}

func (s *Supply) readEntry(ctx context.Context, k *stock, f *shelf, group uint32, room *budget) (*buffer, error) {
	entry, err := s.locate(ctx, k, f, group)
	if err != nil {
		return nil, err
	}
	if !room.take(int64(entry.RecordLen())) {
		return nil, nil
	}
	record := newBuffer()
	record.space = slices.Grow(record.space[:0], entry.Len())[:entry.Len()]
	s.ranged.Add(1)
	if err = s.store.ReadAt(ctx, f.key(), record.space, int64(entry.Start)); err == nil {
		record.bytes, err = f.Record(group, record.space)
	}
	if err != nil {
		record.release()
		room.give(int64(entry.RecordLen()))
		return nil, err
	}
	return record, nil
}

// locate finds a group's entry, and keeps the pack's index if there is room.
func (s *Supply) locate(ctx context.Context, k *stock, f *shelf, group uint32) (pack.Range, error) {
	k.mu.RLock()
	head := f.head
	k.mu.RUnlock()
	if head != nil {
		return f.Entry(f.Offsets(group).Of(head))
	}
	size := int64(f.Head().Len())
	if !s.indexes.take(size) {
		offsets, err := s.readRange(ctx, f, f.Offsets(group))
		if err != nil {
			return pack.Range{}, err
		}
		return f.Entry(offsets)
	}
	head, err := s.readRange(ctx, f, f.Head())
	if err != nil || !k.place(&f.head, head) {
		s.indexes.give(size)
	}
	if err != nil {
		return pack.Range{}, err
	}
	return f.Entry(f.Offsets(group).Of(head))
}

func (s *Supply) readRange(ctx context.Context, f *shelf, part pack.Range) ([]byte, error) {
	s.ranged.Add(1)
	data := make([]byte, part.Len())
	return data, s.store.ReadAt(ctx, f.key(), data, int64(part.Start))
}

// Refetch appends one record of any size as TryAppend does, for a machine that got none or could not open it.
// It reads from the store, and drops a resident pack that disagrees. A sound pack stays, so machines cannot
// flush the cache. After an error it returns dst as it was.
func (s *Supply) Refetch(ctx context.Context, dst []byte, job Job, group uint32) ([]byte, error) {
	err := s.singles.run(ctx, func(ctx context.Context) error {
		k, err := s.open(ctx, job)
		if err != nil {
			return err
		}
		f := k.shelfOf(group)
		if f == nil {
			return errNoSuchGroup
		}
		k.reads.Add(1)
		stored, err := s.readRanged(ctx, k, f, group, &budget{limit: pack.MaxRecord})
		if err != nil {
			s.warn("a record could not be read", "job", job.ID, "error", err)
			return err
		}
		defer stored.release()
		if !k.agrees(group, stored.bytes) {
			s.distrust(k, f)
		}
		dst = codec.AppendBytes(dst, stored.bytes)
		return nil
	})
	return dst, err
}

// agrees reports whether the resident copy of a record, if there is one, equals the stored one.
func (k *stock) agrees(group uint32, stored []byte) bool {
	resident, err := k.copyResident(group, pack.MaxRecord)
	if err != nil {
		return errors.Is(err, errNotResident)
	}
	defer resident.release()
	return bytes.Equal(resident.bytes, stored)
}

// A buffer is pooled space, and the bytes of interest within it.
type buffer struct{ space, bytes []byte }

var buffers = sync.Pool{New: func() any { return new(buffer) }}

func newBuffer() *buffer { return buffers.Get().(*buffer) }

func (b *buffer) release() {
	if cap(b.space) <= 1<<20 { // A rare huge record must not pin its space.
		buffers.Put(b)
	}
}
