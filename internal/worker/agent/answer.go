package agent

import (
	"slices"
	"time"

	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/keys"
	"capline/internal/proto/wire"
)

func (a *Agent) handleAnswer(body []byte, now moment) error {
	var answer wire.Answer
	if err := answer.Decode(body); err != nil {
		return err
	}
	l, granted, again := a.findLane(answer.Shard), 0, false
	switch {
	case answer.Status == wire.Refused:
		return errRefused
	case answer.Shard == 0:
		return a.handleBeatReply(&answer, now)
	case l == nil || !l.open:
		return errMalformed
	case answer.Status != wire.Bounced || !l.request.Bounceable:
		reply, err := a.openReply(l.request.Sealed, answer.Sealed)
		if err != nil {
			return err
		}
		showGrants(a.config.Hooks.Granted, l.askedAt, &reply)
		a.logGrants(&reply)
		again = answer.Again || l.asked.Seq == 0 || reply.Seq != l.asked.Seq
		granted = a.takeReply(l, &reply, again, now)
	}
	if l.request.Asks && !again {
		a.noteDealt(l, granted, answer.Status == wire.Bounced)
	}
	if answer.Next != 0 {
		a.link.next = answer.Next
	} else if l.request.Idle && !again && granted == 0 && a.link.next == 0 {
		a.link.parked = true
		call(a.config.Hooks.Idle)
	}
	clear(l.asked.Reports)
	l.open, l.request = false, wire.Request{}
	return nil
}

func (a *Agent) openReply(request, sealed []byte) (reply exchange.Reply, err error) {
	plaintext, err := a.channel.OpenReply(nil, keys.ReceiptOf(request), sealed)
	if err == nil {
		err = reply.Decode(plaintext)
	}
	return reply, err
}

func showGrants(hook func(time.Time, ident.Job, []exchange.Grant), asked time.Time, reply *exchange.Reply) {
	for i := 0; hook != nil && i < len(reply.Parts); i++ {
		hook(asked, reply.Parts[i].Job, reply.Parts[i].Grants)
	}
}

// takeReply returns how many of the reply's tasks are new. With again, the reply lists all that the machine holds.
func (a *Agent) takeReply(l *lane, reply *exchange.Reply, again bool, now moment) (granted int) {
	if l.spent, l.heardAt, a.link.trusted = reply.Seq, l.sentAt, true; l.timed {
		a.pace.noteRoundTrip(now - l.sentAt)
	}
	if len(l.asked.Reports) > 0 {
		a.pace.carried = reply.Pace
	}
	if again {
		a.reconcile(l, reply, now)
	} else {
		a.acknowledge(l)
	}
	l.tasks = slices.DeleteFunc(l.tasks, func(t *task) bool { return t.stage == gone })
	if a.tally[awaited] == 0 && len(a.modules) == 0 {
		a.link.inputAt = now
	}
	for i := range reply.Parts {
		part := &reply.Parts[i]
		for _, grant := range part.Grants {
			if l.find(part.Job, grant.Task) == nil {
				a.hold(&task{Grant: grant, lane: l, job: part.Job, input: part.Input, function: part.Function, prompt: reply.Prompt}, again, now)
				granted++
			}
		}
	}
	if again {
		a.refetch(l, now)
	}
	if reply.Prompt {
		l.hurry(now)
	}
	return granted
}

// hold takes on a new task. Its record follows the reply, unless the reply is a list.
func (a *Agent) hold(t *task, listed bool, now moment) {
	switch t.lane.tasks = append(t.lane.tasks, t); {
	case a.cannotRun(t):
		a.giveBack(t, exchange.Disowned, now)
	case !a.checkFit(t, now):
	case t.Task.IsCombine():
		learn(&a.pace.record, 0) // Its input came in the reply.
		a.move(t, ready)
	case listed:
		a.move(t, missing)
	default:
		a.move(t, awaited)
	}
}

func (l *lane) hurry(now moment) {
	for _, t := range l.tasks {
		t.prompt = true
	}
	if l.tally[finished] > 0 {
		l.reportAt = now
	}
}

// reconcile drops the tasks that the shard no longer lists. A reported task that it still lists is wanted again,
// because the input behind the report was not the customer's.
func (a *Agent) reconcile(l *lane, reply *exchange.Reply, now moment) {
	// A shard that leaves the number unspent and lists nothing has paused, or the job has ended.
	counted := reply.Seq >= l.asked.Seq || len(reply.Parts) > 0
	for _, t := range l.tasks {
		switch listed := lists(reply, t); {
		case listed && t.stage == reported:
			if a.miss(t, now); t.report.Witnessed() {
				a.link.fail(errBadInput)
			}
		case !listed && (t.stage != reported || !counted):
			a.move(t, gone)
		}
	}
	a.acknowledge(l)
	if l.unlisted = false; l.tally[finished] == 0 {
		l.reportAt = never
	}
}

func lists(reply *exchange.Reply, t *task) bool {
	return slices.ContainsFunc(reply.Parts, func(part exchange.Part) bool {
		return part.Job == t.job && slices.ContainsFunc(part.Grants, func(g exchange.Grant) bool { return g.Task == t.Task })
	})
}

// acknowledge counts and forgets the lane's reported tasks.
func (a *Agent) acknowledge(l *lane) {
	reports := l.asked.Reports[:0]
	for _, t := range l.tasks {
		if t.stage != reported {
			continue
		}
		a.move(t, gone)
		switch reports, a.troubles = append(reports, t.report), 0; {
		case t.report.Failure.Untried():
		case t.report.Failure != exchange.NoFailure:
			a.stats.Failures++
		case t.Task.IsCombine():
			a.stats.Combines++
		default:
			a.stats.Tasks++
		}
	}
	showReports(a.config.Hooks.Acknowledged, reports)
}
