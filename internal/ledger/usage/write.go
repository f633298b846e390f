package usage

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"capline/internal/base/headway"
	"capline/internal/base/sleep"
	"capline/internal/kernel"
	"capline/internal/ledger/lead"
	"capline/internal/policy"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// A record's key is jobs/YEAR/MONTH/DAY/NAME/EVENTS. A job may be recorded again: by a new leader, or from another copy of it
// after a restore. So all its records go under one day and one name, and the one with the most events counts.

const (
	// rememberFor outlasts a job's stay in its shard after its record, but for an outage. One that is forgotten is recorded again.
	rememberFor = time.Minute
	// dropPatience is how long a shard's feed waits for the records of deleted jobs.
	dropPatience = time.Second
	// mostDays bounds the search for an earlier record, in case a clock was far wrong.
	mostDays  = 400
	dayLength = 24 * time.Hour
)

// An Ended job has all that its record is made from. It shares only memory that never changes.
type Ended struct {
	order      *job.Order
	note       job.Note
	transcript [][]byte
}

// Capture takes it from a job that has ended.
func Capture(j *kernel.Job) Ended { return Ended{j.Order(), job.ReadNote(j.Note()), j.Transcript()} }

// Record returns once the blob store and the ledgers' copies have a job's record. It is safe to repeat.
func (b *Book) Record(ctx context.Context, j Ended) error {
	id := j.order.ID
	if _, done := b.recorded.Load(id); done {
		return nil
	}
	ctx, cancel := headway.Within(ctx, storePatience)
	defer cancel()
	if err := b.write(ctx, j); err != nil {
		return fmt.Errorf("cannot record the job's usage: %w", err)
	}
	b.recorded.Store(id, nil)
	time.AfterFunc(rememberFor, func() { b.recorded.Delete(id) })
	return nil
}

func (b *Book) write(ctx context.Context, j Ended) error {
	r, err := tally(j.order, j.transcript)
	if err != nil {
		return err
	}
	r.Customer, err = b.CustomerOf(ctx, j.order.ID)
	if err != nil {
		return err
	}
	name := b.Vault.DeriveName("usage of " + j.order.ID.String()).String()
	day, err := b.dayFor(ctx, name, j.note)
	if err != nil {
		return err
	}
	key := fmt.Sprintf("%s/%s/%d", b.folderOf(day), name, r.events)
	sealed, err := b.Vault.SealJSON(r, key)
	if err != nil {
		return err
	}
	return b.Blobs.Put(ctx, key, bytes.NewReader(sealed), int64(len(sealed)))
}

// folderOf takes a day, or only its year and month, or less.
func (b *Book) folderOf(day string) string {
	return strings.TrimSuffix(b.folder+"/jobs/"+strings.ReplaceAll(day, "-", "/"), "/")
}

// dayFor returns the day of any record that a job has, and otherwise the day on which it ended.
func (b *Book) dayFor(ctx context.Context, name string, note job.Note) (string, error) {
	now := b.Now()
	ended := time.UnixMilli(cmp.Or(note.EndedMs, now.UnixMilli()))
	opened := time.UnixMilli(cmp.Or(note.OpenedMs, ended.UnixMilli()))
	if dayOf(opened) == dayOf(now) {
		return dayOf(ended), nil
	}
	for t, days := opened, 0; dayOf(t) <= dayOf(now) && days < mostDays; t, days = t.Add(dayLength), days+1 {
		for _, err := range b.Blobs.List(ctx, b.folderOf(dayOf(t))+"/"+name) {
			return dayOf(t), err
		}
	}
	return dayOf(ended), nil
}

// BeforeDrop ends and records those of a shard's jobs that are about to leave it with no record, since they were deleted.
// It waits only briefly for the store, which may be full until they have gone. This ledger then goes on trying.
func (b *Book) BeforeDrop(ctx context.Context, sh lead.Shard, dropped []ident.Job) error {
	var due []ident.Job
	var cancel kernel.Entry
	for _, id := range dropped {
		if _, done := b.recorded.Load(id); !done {
			due, cancel = append(due, id), cancel.Cancel(id, "the job was deleted")
		}
	}
	if len(due) == 0 {
		return nil
	}
	var jobs []Ended
	err := sh.Do(ctx, cancel, func(k *kernel.Kernel, _ *policy.Policy) {
		for _, id := range due {
			if j := k.Job(id); j != nil {
				jobs = append(jobs, Capture(j))
			}
		}
	})
	if err != nil {
		return err
	}
	patience, stop := context.WithTimeout(ctx, dropPatience)
	defer stop()
	var writes []chan struct{}
	for _, j := range jobs {
		written := make(chan struct{})
		writes = append(writes, written)
		go func() {
			defer close(written)
			b.persist(j)
		}()
	}
	for _, written := range writes {
		select {
		case <-written:
		case <-patience.Done():
		}
	}
	return nil
}

func (b *Book) persist(j Ended) {
	for warned := false; ; warned = true {
		err := b.Record(b.life, j)
		if err == nil {
			return
		}
		if !warned {
			b.Logger.Warn("a deleted job's usage is only in this ledger's memory, until the blob store takes it", "job", j.order.ID, "error", err)
		}
		if !sleep.For(b.life, lead.ChoreRetry) {
			return
		}
	}
}
