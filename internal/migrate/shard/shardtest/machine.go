package shardtest

import (
	"encoding/binary"
	"slices"
	"time"

	"capline/internal/migrate/exchange"
	"capline/internal/migrate/shard"
	"capline/internal/proto/ident"
)

// A Machine is one simulated volunteer.
type Machine struct {
	ID         ident.Machine
	Enrollment ident.Enrollment
	Speed      float64
	// AwayUntil keeps the machine silent, with its work in hand.
	AwayUntil time.Duration
	// Misbehave, if set, may change a true report, or return false to leave it out.
	Misbehave func(*exchange.Report) bool
	// Dealt counts the tasks that the machine was sent.
	Dealt int

	seq        uint64
	job        ident.Job
	hand       []exchange.Grant
	worked     time.Duration
	busyUntil  time.Duration
	spent      bool
	spentEpoch uint64
}

// Answer is the true result of a task.
func Answer(id ident.Task) []byte { return binary.AppendUvarint([]byte("answer"), uint64(id)) }

// Hand returns the tasks that the machine is working on.
func (m *Machine) Hand() []exchange.Grant { return m.hand }

// Reboot forgets the hand and the sequence number.
func (m *Machine) Reboot() { m.seq, m.hand, m.busyUntil, m.spent = 0, nil, 0, false }

// ready stands in for a placer: an idle machine asks only when the bulletin gives it cause.
func (m *Machine) ready(now time.Duration, bulletin *shard.Bulletin) bool {
	switch {
	case now < m.AwayUntil || len(m.hand) > 0 && now < m.busyUntil:
		return false
	case len(m.hand) > 0 || m.seq == 0:
		return true
	}
	_, called := slices.BinarySearch(bulletin.Called, m.Enrollment)
	return called || now >= m.busyUntil && bulletin.Cards > 0 && (!m.spent || m.spentEpoch != bulletin.Epoch)
}

func (m *Machine) request() exchange.Request {
	request := exchange.Request{Seq: m.seq, Want: exchange.MaxHand, Cores: 1, Job: m.job, WorkedMicros: uint64(m.worked.Microseconds())}
	for _, grant := range m.hand {
		report := exchange.Report{Task: grant.Task, Sealed: Answer(grant.Task)}
		if m.Misbehave == nil || m.Misbehave(&report) {
			request.Reports = append(request.Reports, report)
		}
	}
	return request
}

func (m *Machine) receive(f *Fleet, outcome shard.Outcome, epoch uint64) {
	m.seq, m.hand, m.worked = outcome.Seq+1, outcome.Grants, 0
	m.spent, m.spentEpoch = outcome.Dry == shard.Spent, epoch
	for _, grant := range m.hand {
		m.job = outcome.Order.ID
		m.worked += time.Duration(float64(f.Work(grant.Task)) / m.Speed)
		m.Dealt++
	}
	m.busyUntil = f.Now + m.worked + outcome.Rest
}

// Job returns the job of the machine's last hand.
func (m *Machine) Job() ident.Job { return m.job }
