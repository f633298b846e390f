package job

import (
	"fmt"
	"io"
	"slices"

	"capline/internal/base/image"
	present "capline/internal/kernel/roster"
	"capline/internal/migrate/deck"
	"capline/internal/migrate/roster"
	"capline/internal/proto/ident"
)

// ArchiveHeader starts an archive.
const ArchiveHeader = "capline job 1\n"

// Snapshot captures the job alone, as an archive, and returns the function that writes it.
func (j *Job) Snapshot() func(io.Writer) error {
	return image.Capture(ArchiveHeader, func(im *image.Image) { Visit(im, j.world, &j) })
}

// LoadArchive reads an ended job. merges is the directory's whole list, and the job applies those that it has not seen.
func LoadArchive(r io.Reader, merges []roster.Merge) (*Job, error) {
	var j *Job
	world := new(World)
	if err := image.Load(r, ArchiveHeader, func(im *image.Image) { Visit(im, world, &j) }); err != nil {
		return nil, err
	}
	var known present.Roster
	if !j.Ended() || !j.transcript.Recall(&known, j.merges) {
		return nil, fmt.Errorf("job %v is not an ended job whose transcript has its %d merges", j.order.ID, j.merges)
	}
	for _, merge := range known.Merges() {
		world.Roster.Merge(roster.Merge(merge))
	}
	// The release went by position, which comes to the same unless a restore has changed the list.
	later := &recount{named: slices.Concat(merges...)}
	for _, merge := range merges {
		if !known.Implies(present.Merge(merge)) {
			known.Merge(present.Merge(merge))
			world.Roster.Merge(merge)
			j.applyMergeBy(later)
		}
	}
	j.sortOverruns()
	return j, nil
}

// Merges returns those that a job has applied since it was loaded from its archive, and before.
func (j *Job) Merges() (merges []present.Merge) {
	for _, merge := range j.world.Roster.Merges() {
		merges = append(merges, present.Merge(merge))
	}
	return merges
}

// Visit saves a job, or loads one into a world.
func Visit(im *image.Image, world *World, job **Job) {
	if im.Loading() {
		*job = &Job{world: world, order: new(Order)}
	}
	j := *job
	if image.JSON(im, j.order); im.Loading() {
		j.groupDeck, j.combineDeck = deck.ForGroups(j.order.Seed, 0, 0), deck.ForCombines(j.order.Seed)
	}
	image.JSON(im, &j.ended)
	image.JSON(im, &j.cancelReason)
	image.Ints(im, &j.openedMs, &j.endedMs)
	image.Int(im, &j.merges)
	j.budget.visit(im)
	j.tasks.visit(im)
	j.cards.visit(im)
	j.combines.visit(im)
	j.overdue.visit(im)
	j.holds.visit(im)
	j.transcript.Visit(im)
	if im.Check(j.groupTasks.Len() == int(j.terms().Groups) && len(j.spans) == j.combineTasks.Len()) && im.Loading() {
		j.reservePool()
	}
}

func (b *budget) visit(im *image.Image) {
	image.Table(im, &b.accounts, image.Int)
	image.Ints(im, &b.limit, &b.readers, &b.largestExposure)
	image.Int(im, &b.grants)
	image.Int(im, &b.reads)
}

func (ts *tasks) visit(im *image.Image) {
	ts.groupTasks.Visit(im, visitTask)
	ts.combineTasks.Visit(im, visitTask)
	ts.visitSpills(im)
	ts.answers.visit(im)
	image.Int(im, &ts.unsettled)
	image.Ints(im, &ts.acceptedGroups, &ts.failedGroups, &ts.acceptedCombines)
}

func visitTask(im *image.Image, t *task) {
	image.Ints(im, &t.count, &t.cards, &t.decided)
	image.Int(im, &t.verdict)
	image.Int(im, &t.combine)
	if !t.spilled() {
		for i := range t.count {
			visitAttempt(im, &t.inline[i])
		}
	}
}

func visitAttempt(im *image.Image, a *attempt) { image.Ints(im, &a.word, &a.answer) }

func (c *cards) visit(im *image.Image) {
	c.groupDeck.Visit(im)
	c.combineDeck.Visit(im)
	image.Slice(im, &c.waiting, image.Int)
	image.Ints(im, &c.releaseAt, &c.lastDealt, &c.lastRedealt, &c.troubledAt, &c.putBackAt)
	image.Table(im, &c.putBack, image.Int)
	image.Int(im, &c.cardReads)
	image.Int(im, &c.trouble)
}

func (c *combines) visit(im *image.Image) {
	image.Growing(im, &c.pooled, image.Int)
	image.Growing(im, &c.spans, func(im *image.Image, s *span) { image.Ints(im, &s.start, &s.length) })
	image.Slice(im, &c.faulty, image.Int)
	image.Ints(im, &c.covered, &c.fanIn, &c.refusedRoom)
	image.Ints(im, &c.combineDraws, &c.refusals, &c.stuckSurveys)
}

func (o *overdue) visit(im *image.Image) {
	image.Slice(im, &o.claims, func(im *image.Image, c *claim) {
		image.Int(im, &c.enrollment)
		image.Int(im, &c.task)
		image.Int(im, &c.since)
		image.Bools(im, &c.handedOver)
	})
	image.Map(im, &o.offers, func(im *image.Image, tasks *[]ident.Task) { image.Slice(im, tasks, image.Int) })
	image.Map(im, &o.takingOver, image.Int)
	image.Int(im, &o.unanswered)
}

func (h *holds) visit(im *image.Image) {
	image.Bools(im, &h.admitted, &h.newDispute, &h.tolerated)
	image.JSON(im, &h.shortage)
	image.Int(im, &h.nextSurvey)
	image.Int(im, &h.notice)
	image.JSON(im, &h.overruns)
	image.Slice(im, &h.doubted, image.Int)
	image.JSON(im, &h.failing)
	image.JSON(im, &h.health)
}
