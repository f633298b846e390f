//go:build unix

package independent

import (
	"context"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"capline/client"
)

// A backup is the one snapshot that a client can ask for, so this is the quick way to see one taken under load and then loaded.
func TestEveryPromiseHoldsInEachBackupOfALargeBusyJob(t *testing.T) {
	forEachSeed(t, func(d *disaster) {
		o, err := d.prepare(d.dice(1), largeGroups, largeTerms[0])
		must(d.t, err)
		backups := d.backUpUnderLoad(o)
		whole := *d.history.Jobs[o.ID()]
		for _, i := range d.dice(2).Perm(len(backups)) {
			(&saboteur{recorder: d.recorder}).kill(d.cluster.Ledgers)
			d.restore(backups[i].folder)
			d.history.Jobs[o.ID()], d.history.Listed, o.checkpoints = whole.asOf(backups[i].Span), nil, o.checkpoints[:0]
			d.closeBooks(d.customer)
			d.judge()
		}
	})
}

type backup struct {
	Span
	folder string
}

func (d *disaster) backUpUnderLoad(o *order) (backups []backup) {
	working, stopWork := context.WithCancel(d.ctx)
	f := &fleet{recorder: d.recorder, ctx: working}
	defer f.running.Wait()
	defer stopWork()
	toMerge, _ := f.muster()
	must(d.t, d.submit(d.customer, o))
	var accepted uint32
	for owners := range slices.Chunk(toMerge[:6], 2) {
		for goal := accepted + largeGroups/25; accepted < goal; sleep(d.ctx, 50*time.Millisecond) {
			status, err := d.status(d.ctx, d.customer, o)
			must(d.t, err)
			accepted = status.Accepted
		}
		d.merge(owners...)
		must(d.t, d.look(d.customer, o))
		sent, folder := d.now(), filepath.Join(d.t.TempDir(), "backup")
		d.command("backup", folder)
		backups = append(backups, backup{d.since(sent), folder})
	}
	if status, err := d.status(d.ctx, d.customer, o); err != nil || status.State != client.Running {
		d.t.Fatalf("the job must outlast the backups, and is %+v, %v", status, err)
	}
	return backups
}

// asOf is the history that a restore of a backup is held to. It must have all that was answered before the backup,
// and cannot know what was sent after it.
func (j Job) asOf(backup Span) *Job {
	j.Hands = slices.DeleteFunc(slices.Clone(j.Hands), func(h Hand) bool { return !backup.After(h.Span) })
	j.Statuses = slices.DeleteFunc(slices.Clone(j.Statuses), func(s Status) bool { return !backup.After(s.Span) })
	j.Counts = slices.DeleteFunc(slices.Clone(j.Counts), func(c Count) bool { return !backup.After(c.Span) })
	j.Reads = slices.DeleteFunc(slices.Clone(j.Reads), func(r Read) bool { return !backup.After(r.Span) })
	j.Reports = slices.DeleteFunc(slices.Clone(j.Reports), func(r Report) bool { return r.After(backup) })
	j.Cancels = []Span{backup}
	return &j
}
