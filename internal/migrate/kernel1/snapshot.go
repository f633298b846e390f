package kernel1

import (
	"io"
	"maps"

	"capline/internal/base/image"
	"capline/internal/kernel/deck"
	"capline/internal/kernel/roster"
	"capline/internal/proto/job"
)

// The first bytes of a shard's snapshot, and of an ended job's archive.
const (
	SnapshotHeader = "capline kernel 1\n"
	ArchiveHeader  = "capline job 2\n"
)

// Snapshot captures the shard, and returns the function that writes it while later entries apply.
func (k *Kernel) Snapshot() func(io.Writer) error {
	return image.Capture(SnapshotHeader, func(im *image.Image) { k.visit(im, (*Job).visit) })
}

// Restore replaces the shard with a snapshot. After an error it is empty.
func (k *Kernel) Restore(r io.Reader) error {
	*k = Kernel{}
	err := image.Load(r, SnapshotHeader, func(im *image.Image) { k.visit(im, (*Job).visit) })
	if err != nil {
		*k = Kernel{}
	}
	return err
}

// LoadArchive reads an ended job. merges is the directory's whole list, and the job applies those that it has not seen.
func LoadArchive(r io.Reader, merges []roster.Merge) (*Job, error) {
	j := &Job{shard: new(Kernel)}
	err := image.Load(r, ArchiveHeader, func(im *image.Image) {
		j.visit(im)
		im.Check(j.Ended() && j.transcript.Recall(&j.shard.roster, j.merges))
	})
	if err != nil {
		return nil, err
	}
	// The release went by position, which comes to the same unless a restore has changed the list.
	later := &recount{merges: merges}
	for _, merge := range merges {
		if !j.shard.roster.Implies(merge) {
			j.shard.roster.Merge(merge)
			j.applyMergeBy(later)
		}
	}
	job.SortGroups(j.overruns)
	return j, nil
}

func (k *Kernel) visit(im *image.Image, visitJob func(*Job, *image.Image)) {
	image.Int(im, &k.version)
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
			visitJob(*slot, im)
			return
		}
		j := &Job{shard: k}
		j.visit(im)
		k.add(j)
	})
}

func visitHeld(im *image.Image, held *Held) {
	image.Int(im, &held.Job)
	image.Int(im, &held.Task)
}

func (j *Job) visit(im *image.Image) { j.visitWith(im, visitTask, j.decks[:]) }

func (j *Job) visitWith(im *image.Image, visitTask func(*image.Image, *task), decks []*deck.Deck) {
	if im.Loading() {
		j.order = new(job.Order)
	}
	if image.JSON(im, j.order); im.Loading() {
		j.makeDecks()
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
	image.Table(im, &j.accounts, image.Int)
	j.groups.Visit(im, visitTask)
	j.combines.Visit(im, visitTask)
	image.Growing(im, &j.inputs, func(im *image.Image, groups *[]uint32) { image.Slice(im, groups, image.Int) })
	j.attempts.Visit(im, func(im *image.Image, a *attempt) {
		image.Ints(im, &a.word, &a.earlier)
		image.Int(im, &a.task)
	})
	j.visitDigests(im)
	image.Slice(im, &j.results.chunks, image.Frozen)
	for _, d := range decks {
		d.Visit(im)
	}
	j.transcript.Visit(im)
	im.Check(int(j.frontier) <= j.groups.Len() && j.groups.Len() <= int(j.terms().Groups) && len(j.inputs) == j.combines.Len())
}

func visitTask(im *image.Image, t *task) {
	image.Ints(im, &t.latest, &t.combine)
	image.Ints(im, &t.result[0], &t.result[1], &t.result[2])
	image.Ints(im, &t.readers, &t.fresh, &t.extra, &t.decided)
	image.Int(im, &t.extraIn)
	image.Int(im, &t.verdict)
}

// visitDigests leaves the sorting to the write, so that dealing waits only for a copy.
func (j *Job) visitDigests(im *image.Image) {
	visit := func(im *image.Image, d *digest) { im.Fixed(d[:]) }
	if im.Loading() {
		image.Map(im, &j.digests, visit)
		return
	}
	digests := maps.Clone(j.digests)
	im.Later(func(im *image.Image) { image.Map(im, &digests, visit) })
}
