package policy

import (
	"time"

	"capline/internal/base/paged"
	"capline/internal/kernel"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
)

// tasks is what the policy knows of a job's tasks beyond what the kernel does.
type tasks struct {
	job              *liveJob
	groups, combines paged.List[taskState]
	// laterVotes has those after the first, on tasks that have no verdict yet.
	laterVotes map[ident.Task][]vote
	// troubled has the tasks of that state, until they are settled.
	troubled map[ident.Task]bool
	// causes counts the attempts that went wrong.
	causes [exchange.FailureKinds]uint64
}

type taskState struct {
	firstVote vote
	// awaited counts the attempts that are waited for, failures those that failed, and copies those that were dealt again for being slow.
	// Of all its copies, farCopies were charged to that budget.
	awaited, failures, copies, farCopies uint8
	// wanted counts the further cards that it waits for, in line or in a command on its way.
	wanted uint8
	// pooled groups have been put with others for a combine. splitting combines wait for this leader's command to cut them up.
	pooled, splitting bool
	// troubled is set once an attempt has failed, or two have disagreed, and queued while it waits to be retried.
	troubled, queued bool
	// doubled tasks get one attempt more than they lack votes.
	doubled bool
	// tracked is set once a rule has the task on record, and so must hear of its every change.
	tracked bool
}

// A vote is kept until its task has a verdict, by which its machine is then scored.
type vote struct {
	machine ident.Machine
	// Cores worked on it for so many seconds, of which the longest piece had the share serial.
	seconds, serial float32
	answer          kernel.Answer
}

func (v *vote) worked() time.Duration { return seconds(float64(v.seconds)) }

// size is that of its task, by its machine's word.
func (v *vote) size(f *fleet) time.Duration { return scale(v.worked(), 1/f.at(v.machine).pace) }

// isBelieved reports whether the vote was given, and by a machine that has been right before.
func (v *vote) isBelieved(f *fleet) bool { return v.answer != 0 && f.at(v.machine).confirmed > 0 }

func (t *tasks) state(id ident.Task) *taskState {
	states := &t.groups
	if id.IsCombine() {
		states = &t.combines
	}
	for states.Len() <= int(id.Index()) {
		states.Append(taskState{})
	}
	return states.At(int(id.Index()))
}

func (t *tasks) await(id ident.Task) {
	t.state(id).awaited++
	t.job.awaited++
}

func (t *tasks) stopAwaiting(id ident.Task) {
	t.state(id).awaited--
	t.job.awaited--
}

func (t *tasks) markTroubled(id ident.Task) { t.state(id).troubled, t.troubled[id] = true, true }

func (t *tasks) keepFailure(id ident.Task, cause exchange.Failure) {
	s := t.state(id)
	s.failures = max(s.failures, s.failures+1)
	t.markTroubled(id)
	t.causes[cause]++
}

func (t *tasks) keepVote(id ident.Task, v vote) {
	s := t.state(id)
	if s.firstVote.answer == 0 {
		s.firstVote = v
		return
	}
	t.laterVotes[id] = append(t.laterVotes[id], v)
	if v.answer != s.firstVote.answer {
		t.markTroubled(id)
		t.causes[exchange.Disagreed]++
	}
}

// judgeVotes scores every machine that voted on a task, by the vote that has decided it.
func (t *tasks) judgeVotes(f *fleet, id ident.Task, deciding vote) {
	least := deciding.size(f)
	if first := t.state(id).firstVote; first.answer == deciding.answer {
		least = min(least, first.size(f))
	}
	judge := func(v vote) {
		switch v.answer {
		case 0: // it was given to an earlier leader
		case deciding.answer:
			m := f.at(v.machine)
			m.confirmed++
			m.score.credit(t.job, f.now)
			t.job.time(id, sample{f.kernel.Owner(m.enrollment), float64(v.seconds), float64(m.pace), float64(v.serial), least.Seconds()})
		default:
			f.at(v.machine).score.fault(t.job, f.now)
		}
	}
	judge(t.state(id).firstVote)
	judge(deciding)
	for _, v := range t.laterVotes[id] {
		judge(v)
	}
	delete(t.laterVotes, id)
}
