package kernel

import (
	"io"

	"capline/internal/base/image"
	"capline/internal/kernel/roster"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// The first bytes of a shard's snapshot, and of an ended job's archive.
const (
	SnapshotHeader = "capline kernel "
	ArchiveHeader  = "capline job "
)

// snapshotVersion ends the SnapshotHeader. Version 5 has no slices. Version 4 also lacks the dates of tags, as does that of an archive. Version 3 also lacks
// the epoch, and version 2 the verdict on a rollback, and the tags. That has a job's accounts as an array, and so has version 3 of an archive.
const snapshotVersion, archiveVersion uint8 = 6, 6

// Snapshot captures the shard, and returns the function that writes it while later entries apply.
func (k *Kernel) Snapshot() func(io.Writer) error { return image.Capture(SnapshotHeader, k.visit) }

// Restore replaces the shard with a snapshot. After an error it is empty.
func (k *Kernel) Restore(r io.Reader) error {
	*k = Kernel{}
	err := image.Load(r, SnapshotHeader, k.visit)
	if err != nil {
		*k = Kernel{}
	}
	return err
}

// Snapshot captures the job alone, as an archive, and returns the function that writes it.
func (j *Job) Snapshot() func(io.Writer) error { return image.Capture(ArchiveHeader, j.visitArchive) }

func (j *Job) visitArchive(im *image.Image) {
	format := archiveVersion
	image.Version(im, &format, archiveVersion)
	j.visit(im, im.Check(format >= 3) && format == 3, format >= 5)
}

// LoadArchive reads an ended job. merges is the directory's whole list, and the job applies those that it has not seen.
func LoadArchive(r io.Reader, merges []roster.Merge, tags job.MergeTags) (*Job, error) {
	j := &Job{shard: new(Kernel)}
	err := image.Load(r, ArchiveHeader, func(im *image.Image) {
		j.visitArchive(im)
		im.Check(j.Ended() && j.transcript.Recall(&j.shard.roster, j.merges))
	})
	if err != nil {
		return nil, err
	}
	j.CatchUp(merges, tags)
	return j, nil
}

func (k *Kernel) visit(im *image.Image) {
	format := snapshotVersion
	image.Version(im, &format, snapshotVersion)
	if im.Check(format >= 2) && format >= 3 {
		image.Bools(im, &k.rolledBack)
		image.Table(im, &k.tags, visitTags)
	}
	if image.Int(im, &k.version); format >= 4 {
		image.Int(im, &k.epoch)
	}
	image.Int(im, &k.opened)
	k.roster.Visit(im)
	image.Table(im, &k.barred, func(im *image.Image, barred *bool) { image.Bools(im, barred) })
	image.Slice(im, &k.machines, func(im *image.Image, m *machine) {
		image.Int(im, &m.seq)
		image.Int(im, &m.enrollment)
		image.Bools(im, &m.barred)
		image.Slice(im, &m.held, visitHeld)
	})
	jobs := k.jobs
	image.Slice(im, &jobs, func(im *image.Image, slot **Job) {
		if !im.Loading() {
			(*slot).visit(im, false, true)
			return
		}
		j := &Job{shard: k}
		j.visit(im, format == 2, format >= 5)
		j.refillDrums()
		if im.Check(j.number+1 != 0) {
			k.add(j)
		}
	})
	image.Growing(im, &k.dropped, func(im *image.Image, id *ident.Job) {
		if im.Fixed(id[:]); im.Loading() {
			k.know(*id, nil)
		}
	})
}

func visitTags(im *image.Image, tags *job.Tags) {
	text := []byte(*tags)
	if image.Frozen(im, &text); im.Loading() {
		*tags = job.Tags(text)
	}
}

func visitHeld(im *image.Image, held *Held) {
	image.Int(im, &held.Job)
	image.Int(im, &held.Task)
}

func (j *Job) visit(im *image.Image, accountsAsArray, datesTags bool) {
	if im.Loading() {
		j.order = new(job.Order)
	}
	if image.JSON(im, j.order); im.Loading() {
		j.shuffle()
	}
	image.Ints(im, &j.number, &j.limit, &j.window, &j.frontier, &j.findings, &j.resumed)
	image.Int(im, &j.merges)
	image.Int(im, &j.ended)
	image.Frozen(im, &j.reason)
	image.Frozen(im, &j.note)
	im.Fixed(j.inherited[:])
	image.JSON(im, &j.counts)
	image.JSON(im, &j.overruns)
	image.Table(im, &j.doubted, image.Int)
	if accountsAsArray {
		j.accounts.LoadArray(im)
	} else {
		j.accounts.Visit(im)
	}
	j.groups.Visit(im, visitTask)
	j.combines.Visit(im, visitTask)
	image.Growing(im, &j.inputs, func(im *image.Image, groups *[]uint32) { image.Slice(im, groups, image.Int) })
	j.attempts.Visit(im, func(im *image.Image, a *attempt) {
		image.Ints(im, &a.word, &a.earlier)
		image.Int(im, &a.task)
	})
	j.visitDigests(im)
	image.Slice(im, &j.results.chunks, image.Frozen)
	j.fresh.Visit(im)
	j.transcript.Visit(im)
	j.tickets.Visit(im)
	j.listed.Visit(im)
	j.named.Visit(im, func(im *image.Image, named *[]ident.Enrollment) { image.Slice(im, named, image.Int) })
	image.Table(im, &j.rechecks, image.Int)
	if datesTags {
		j.dates.visit(im)
	}
	if j.isSlice() {
		image.JSON(im, &j.bars)
		image.Int(im, &j.nextRuling)
		image.Ints(im, &j.instalment, &j.settledBefore)
	}
	im.Check(int(j.frontier) <= j.groups.Len() && j.groups.Len() <= int(j.terms().Groups) && len(j.inputs) == j.combines.Len())
	for group := 0; im.Loading() && j.counts.Skipped > 0 && group < min(int(j.frontier), j.groups.Len()); group++ {
		j.pass(ident.GroupTask(uint32(group)))
	}
	for group := 0; im.Loading() && im.Check(true) && j.terms().Function.Large && group < j.groups.Len(); group++ {
		j.countRecords(ident.GroupTask(uint32(group)))
	}
}

func visitTask(im *image.Image, t *task) {
	image.Ints(im, &t.latest, &t.combine)
	image.Ints(im, &t.result[0], &t.result[1], &t.result[2])
	image.Ints(im, &t.readers, &t.fresh, &t.extra, &t.decided)
	image.Int(im, &t.verdict)
}

// visitDigests leaves the sorting to the write, so that dealing waits only for a copy.
func (j *Job) visitDigests(im *image.Image) {
	visit := func(im *image.Image, d *digest) { im.Fixed(d[:]) }
	if im.Loading() {
		j.digests.Visit(im, visit)
		return
	}
	digests := j.digests.Clone()
	im.Later(func(im *image.Image) { digests.Visit(im, visit) })
}
