package fleet

import (
	"slices"
	"time"

	"capline/internal/lab/drill/history"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
)

// A sentReport waits for its acknowledgement.
type sentReport struct {
	job *jobLog
	history.Report
}

func (s *spell) recordRead(asked time.Time, id ident.Job, grants []exchange.Grant) {
	if s.ctx.Err() != nil {
		s.recordUnread(asked, id, grants)
		return
	}
	s.recordReply(asked, id, grants, s.cores.waited(asked), false)
}

func (m *machine) recordUnread(asked time.Time, id ident.Job, grants []exchange.Grant) {
	m.recordReply(asked, id, grants, 0, true)
}

func (m *machine) recordReply(asked time.Time, id ident.Job, grants []exchange.Grant, waited time.Duration, unread bool) {
	m.subfleet.tasks.Add(int64(len(grants)))
	job := m.subfleet.job(id)
	if job == nil {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	got := m.subfleet.now()
	m.reply = history.Reply{Machine: m.Index, Idle: got - int64(waited), Asked: m.subfleet.onFleetClock(asked), Got: got, Unread: unread, Keys: job.Part.RenumberKeys(history.AppendKeys(m.reply.Keys[:0], grants))}
	job.add(&m.reply)
}

func (m *machine) noteReports(id ident.Job, reports []exchange.Report) {
	sent := sentReport{m.subfleet.job(id), history.Report{Machine: m.Index, Sent: m.subfleet.now(), Results: history.ResultsOf(reports)}}
	if sent.job != nil && len(sent.Results) > 0 {
		sent.job.Part.RenumberResults(sent.Results)
		m.mu.Lock()
		defer m.mu.Unlock()
		m.unanswered = append(m.unanswered, sent)
	}
}

// recordReports records an acknowledged request. One that was given up for it stays unanswered.
func (m *machine) recordReports(id ident.Job, reports []exchange.Report) {
	first := slices.IndexFunc(reports, func(r exchange.Report) bool { return r.Failure == exchange.NoFailure })
	if first < 0 {
		return
	}
	job := m.subfleet.job(id)
	m.mu.Lock()
	defer m.mu.Unlock()
	for i := len(m.unanswered) - 1; i >= 0; i-- {
		if sent := &m.unanswered[i]; sent.job == job && sent.Results[0].Task == job.Part.Task(reports[first].Task) {
			sent.Acked = m.subfleet.now()
			job.add(&sent.Report)
			m.unanswered = slices.Delete(m.unanswered, i, i+1)
			return
		}
	}
}

func (m *machine) recordUnanswered() {
	m.mu.Lock()
	defer m.mu.Unlock()
	for i := range m.unanswered {
		m.unanswered[i].job.add(&m.unanswered[i].Report)
	}
	m.unanswered = nil
}
