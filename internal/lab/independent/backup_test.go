//go:build unix

package independent

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"capline/client"
	"capline/internal/ledger/setup"
)

// A backup is the one snapshot that a client can ask for, so this is the quick way to see one taken under load and then loaded.
func TestEveryPromiseHoldsInEachBackupOfALargeBusyJob(t *testing.T) {
	forEachSeed(t, func(d *disaster) {
		o, err := d.prepare(d.dice(1), largeGroups, largeTerms[0])
		must(d.t, err)
		backups := d.backUpUnderLoad(o)
		whole := *d.history.Jobs[o.ID()]
		s := &saboteur{recorder: d.recorder}
		s.kill(d.cluster.Ledgers)
		d.loseShardsLogs()                                               // or each restore would take those, and not its backup
		putBack := d.copyStored("logs", "marks", "archives", "clusters") // The last says how far the logs have come.
		for _, i := range d.dice(2).Perm(len(backups)) {
			s.kill(d.cluster.Ledgers)
			putBack() // or this restore would find the archive that the last one made of a later backup
			d.restore(backups[i].folder)
			d.history.Jobs[o.ID()], d.history.Listed, o.checkpoints = whole.asOf(backups[i].Span), nil, o.checkpoints[:0]
			d.closeBooks(d.customer)
			d.judge()
		}
	})
}

// copyStored copies folders of the blob store, and returns the function that makes them so again.
func (d *disaster) copyStored(folders ...string) (putBack func()) {
	config, err := setup.LoadLedger(d.cluster.Ledgers[0].Config)
	must(d.t, err)
	kept := d.t.TempDir()
	replace := func(to, from string) {
		for _, folder := range folders {
			must(d.t, os.MkdirAll(filepath.Join(from, folder), 0o700))
			must(d.t, os.RemoveAll(filepath.Join(to, folder)))
			must(d.t, os.CopyFS(filepath.Join(to, folder), os.DirFS(filepath.Join(from, folder))))
		}
	}
	replace(kept, config.Blobs)
	return func() { replace(config.Blobs, kept) }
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
	j.Deals = slices.DeleteFunc(slices.Clone(j.Deals), func(h Deal) bool { return !backup.After(h.Span) })
	j.Statuses = slices.DeleteFunc(slices.Clone(j.Statuses), func(s Status) bool { return !backup.After(s.Span) })
	j.Counts = slices.DeleteFunc(slices.Clone(j.Counts), func(c Count) bool { return !backup.After(c.Span) })
	j.Reads = slices.DeleteFunc(slices.Clone(j.Reads), func(r Read) bool { return !backup.After(r.Span) })
	j.Reports = slices.DeleteFunc(slices.Clone(j.Reports), func(r Report) bool { return r.After(backup) })
	j.Cancels = []Span{backup}
	return &j
}

func (d *disaster) loseShardsLogs() {
	config, err := setup.LoadLedger(d.cluster.Ledgers[0].Config)
	must(d.t, err)
	logs, err := filepath.Glob(filepath.Join(config.Blobs, "logs", "*", "*", "[1-9]*"))
	must(d.t, err)
	for _, log := range logs {
		must(d.t, os.RemoveAll(log))
	}
}
