package job

import (
	"slices"

	"capline/internal/migrate/kernel1"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	proto "capline/internal/proto/job"
	"capline/internal/proto/transcript"
)

// HandOn notes in the transcript that the kernel's rules apply from here. Nothing but Draft may follow.
func (j *Job) HandOn() {
	const kernelsVersion = 2
	if j.note(transcript.Event{Kind: transcript.Open, Number: kernelsVersion}); j.Ended() {
		j.transcript.CloseRecord()
	}
}

// Draft describes the job to the kernel, which takes over its memory.
func (j *Job) Draft() kernel1.DraftJob {
	draft := kernel1.DraftJob{
		Order: *j.order, Limit: j.limit, Task: j.draftTask, Combines: uint32(j.combineTasks.Len()), Grants: j.grants,
		State: proto.State(j.ended), Reason: []byte(j.cancelReason), Transcript: j.transcript,
		Note: proto.Note{OpenedMs: j.openedMs, EndedMs: j.endedMs, Tolerated: j.tolerated, Failing: j.failing}.Encode(),
	}
	for _, overrun := range j.overruns {
		draft.Overruns = append(draft.Overruns, overrun.Current())
	}
	// A failing function is the policy's hold now, and the policy counts it.
	if draft.Findings = j.notice; j.failing != "" {
		draft.Findings--
	}
	if draft.Resumed = draft.Findings; j.newOverrun() != nil || j.newDispute {
		draft.Resumed--
	}
	return draft
}

var verdicts = [...]kernel1.Verdict{
	open: kernel1.Open, accepted: kernel1.Accepted, rechecking: kernel1.Rechecking, disputed: kernel1.Disputed,
	givenUp: kernel1.GivenUp, split: kernel1.Retired,
}

// draftTask leaves lapsed and failed attempts pending: the kernel has no lapse, and a failure is no vote there.
func (j *Job) draftTask(id ident.Task) kernel1.DraftTask {
	t := j.peek(id)
	attempts := j.peekAttempts(t)
	draft := kernel1.DraftTask{Verdict: verdicts[t.verdict], Inputs: slices.Clone(j.Inputs(id)), Cards: int(t.cards)}
	for _, a := range attempts {
		next := kernel1.DraftAttempt{Enrollment: a.enrollment(), Void: a.stage() == void}
		if a.stage() == reported || a.stage() == void && a.answer != noAnswer {
			number := answerNumber(attempts, a.answer)
			draft.Answers = append(draft.Answers, make([][]byte, max(0, int(number)+1-len(draft.Answers)))...)
			draft.Answers[number], next.Answer = j.answers.sealed(a.answer), kernel1.Answer(number+1)
		}
		draft.Attempts = append(draft.Attempts, next)
	}
	if t.verdict.hasResult() {
		draft.Accepted = draft.Attempts[t.decided].Answer
	} else if t.verdict == givenUp {
		draft.Failure = exchange.Failure(t.decided)
	}
	return draft
}

// Current is the overrun in today's form.
func (o Overrun) Current() proto.Overrun {
	return proto.Overrun{Owner: o.Owner, Enrollments: o.Enrollments, Groups: o.Groups, Acknowledged: o.Acknowledged}
}
