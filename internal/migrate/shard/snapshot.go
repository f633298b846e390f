package shard

import (
	"io"

	"capline/internal/base/image"
	"capline/internal/migrate/job"
	"capline/internal/proto/ident"
)

// A snapshot's version is the edition of its rules, so that ledgers can exchange snapshots while only some are upgraded.
const snapshotHeader = "capline shard "

// SnapshotHeaders returns what a snapshot starts with, under each edition.
func SnapshotHeaders() []string {
	return []string{snapshotHeader + "1\n", snapshotHeader + "2\n", snapshotHeader + "3\n"}
}

// Snapshot captures the shard, and returns the function that writes it while later commands apply.
func (s *State) Snapshot() func(io.Writer) error { return image.Capture(snapshotHeader, s.visit) }

// Restore replaces the shard with a snapshot. After an error it is empty.
func (s *State) Restore(r io.Reader) error {
	*s = *New()
	err := image.Load(r, snapshotHeader, s.visit)
	if err != nil {
		*s = *New()
	}
	return err
}

func (s *State) visit(im *image.Image) {
	image.Version(im, &s.world.Rules, LatestRules)
	s.world.Roster.Visit(im)
	image.Int(im, &s.world.WallMs)
	image.Ints(im, &s.world.Now, &s.syncedAt, &s.nextSweep)
	image.Ints(im, &s.version, &s.lots, &s.epoch)
	image.Bools(im, &s.serving)
	if s.Rules() >= job.SecondRules {
		image.Int(im, &s.stoppedAt)
	}

	image.Slice(im, &s.runs, s.visitRun)
	// A session names its run by position, counting from one.
	places := make(map[*run]int, len(s.runs))
	for i, r := range s.runs {
		places[r] = i + 1
	}
	image.Slice(im, &s.sessions, func(im *image.Image, m *session) {
		place := places[m.run]
		if image.Int(im, &place); im.Check(place >= 0 && place <= len(s.runs)) && place > 0 {
			m.run = s.runs[place-1]
		}
		if m.visit(im); s.Rules() >= job.ThirdRules {
			image.Bools(im, &m.vouched)
		}
	})
	image.Table(im, &s.due, image.Int)
	im.Check(len(s.due) == len(s.sessions))
}

func (s *State) visitRun(im *image.Image, slot **run) {
	if im.Loading() {
		*slot = &run{misfits: map[ident.Machine]misfit{}}
	}
	r := *slot
	job.Visit(im, &s.world, &r.job)
	s.byID[r.job.Order().ID] = r
	image.Int(im, &r.openHands)
	image.Ints(im, &r.firstDealt, &r.stuckCallAt, &r.taskTime, &r.workTime, &r.handTime)
	image.Ints(im, &r.samples, &r.fastPace)
	image.Int(im, &r.lastLimit)
	image.Bools(im, &r.noneToWaitFor)
	image.Bools(im, &r.closed)
	image.Slice(im, &r.guests, image.Int)
	image.Int(im, &r.invitedAt)
	image.Ints(im, &r.round, &r.lotsDrawn)
	if s.Rules() >= job.SecondRules {
		image.Int(im, &r.timedTasks)
	}
	if s.Rules() >= job.ThirdRules {
		image.Map(im, &r.misfits, func(im *image.Image, m *misfit) {
			image.Int(im, &m.strikes)
			image.Int(im, &m.until)
		})
		image.Slice(im, (*[]uint64)(&r.served), image.Int)
		image.Slice(im, (*[]uint64)(&r.rescuers), image.Int)
	}
}

func (m *session) visit(im *image.Image) {
	image.Int(im, &m.seq)
	image.Int(im, &m.enrollment)
	image.Bools(im, &m.barred)
	image.Slice(im, &m.hand, image.Int)
	image.Ints(im, &m.dealtAt, &m.benchedUntil, &m.forgiveAt)
	image.Ints(im, &m.rounds, &m.strikes, &m.goodwill, &m.paces, &m.lastHand)
	image.Int(im, &m.pace)
}
