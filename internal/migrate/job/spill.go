package job

import (
	"cmp"
	"slices"

	"capline/internal/base/image"
	"capline/internal/base/paged"
	"capline/internal/proto/ident"
)

// spills holds the attempts of the tasks that have more than fit inline. Those are few, unless the job has extra checks.
// Their order is no part of the state.
type spills struct {
	list paged.List[spill]
	// snapshots counts those that were taken since the job was opened or loaded.
	snapshots uint32
}

type spill struct {
	task ident.Task
	// copiedAt is the count of snapshots when attempts was made. Any later snapshot shares its memory.
	copiedAt uint32
	attempts []attempt
}

// A task that has spilled keeps its place in the list where its second attempt was.
func (t *task) spilled() bool { return int(t.count) > len(t.inline) }

func (t *task) spillPlace() int { return int(t.inline[1].answer) }

func (ss *spills) add(id ident.Task, t *task, attempts []attempt) {
	t.inline[1] = attempt{answer: uint32(ss.list.Len())}
	ss.list.Append(spill{task: id, copiedAt: ss.snapshots, attempts: attempts})
}

// of returns a task's spill to change in place.
func (ss *spills) of(t *task) *spill {
	s := ss.list.At(t.spillPlace())
	if s.copiedAt != ss.snapshots {
		s.copiedAt, s.attempts = ss.snapshots, slices.Clone(s.attempts)
	}
	return s
}

// visitSpills comes after the tasks. The spills are stored in the order of their tasks, and sorted only by the write.
func (ts *tasks) visitSpills(im *image.Image) {
	count := ts.spills.list.Len()
	if image.Int(im, &count); im.Loading() {
		for i := 0; i < count && im.Check(true); i++ {
			var s spill
			if visitSpill(im, &s); im.Check(int(s.task.Index()) < ts.listOf(s.task).Len()) {
				t := ts.task(s.task)
				im.Check(t.spilled() && int(t.count) == len(s.attempts))
				ts.spills.add(s.task, t, s.attempts)
			}
		}
		return
	}
	ts.spills.snapshots++
	pages := ts.spills.list.Capture()
	im.Later(func(im *image.Image) {
		all := make([]spill, 0, count)
		for page := range pages {
			all = append(all, page...)
		}
		slices.SortFunc(all, func(a, b spill) int { return cmp.Compare(a.task, b.task) })
		image.Each(im, all, visitSpill)
	})
}

func visitSpill(im *image.Image, s *spill) {
	image.Int(im, &s.task)
	image.Slice(im, &s.attempts, visitAttempt)
}
