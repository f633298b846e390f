package follow

import (
	"context"
	"sync"

	"capline/internal/ledger/directory"
	"capline/internal/ledger/dirlog"
	"capline/internal/ledger/muster"
	"capline/internal/proto/feed"
	"capline/internal/proto/ident"
)

// A mustering is a shard's part of a poll about its wait for machines' stamps.
type mustering struct {
	// Call is zero while the shard is warm. Overdue tells that too few owners have answered it in their time.
	Call    uint64 `json:",omitempty"`
	Overdue bool   `json:",omitempty"`
	// Since is what a leader of the directory has told this ledger of the same start, or zero.
	Since uint64 `json:",omitempty"`
	// Heard has those who have answered since a doubt was raised.
	Heard directory.Heard `json:",omitzero"`
	// Witnessed tells that the witness vouches for the shard's log. Unproven is its report, if it has one.
	Witnessed bool               `json:",omitempty"`
	Unproven  directory.Unproven `json:",omitzero"`
	// Done names the proof for which the shard has held its muster, if any.
	Done uint64 `json:",omitempty"`
}

// musters is what the directory's leader remembers of shards' polls. A new leader has none of it, and takes every upload
// so far for an earlier one, unless a ledger tells it what the last leader said.
type musters struct {
	warmAt sync.Map // ident.Shard → the directory's version when the shard last polled while it was warm
	cold   sync.Map // ident.Shard → whether it held a muster at its last poll
	told   sync.Map // ident.Shard → the Since of its last poll
	done   sync.Map // ident.Shard → the Done of its last poll
}

// starts is what a ledger remembers of the directory's answers. Each holds only while its call lasts, which no rollback lets it.
// The log's own record would not do, since a rollback to within the muster keeps that.
type starts struct {
	told sync.Map // *muster.Muster → start
}

type start struct{ call, since uint64 }

func (s *starts) since() (least uint64) {
	for m, told := range s.told.Range {
		if told := told.(start); m.(*muster.Muster).Call() != told.call {
			s.told.CompareAndDelete(m, told)
		} else if least == 0 || told.since < least {
			least = told.since
		}
	}
	return least
}

// coldSince returns the last version that may have come before a shard's cold start.
func (m *musters) coldSince(d *dirlog.Log, state *directory.State, shard ident.Shard) uint64 {
	last, _ := m.warmAt.Load(shard)
	warmAt, _ := last.(uint64)
	before := state.Before(d.Epoch())
	for _, told := range m.told.Range {
		before = min(before, told.(uint64))
	}
	return max(warmAt, before, state.LastInheriting())
}

// allCold reports whether no shard is known to have ended its muster, and the last version before they began.
func (m *musters) allCold(d *dirlog.Log, state *directory.State) (since uint64, all bool) {
	all = len(state.Machines()) > 0 && !isWitnessed(d, state) // With no machine, nobody could answer.
	for _, shard := range state.Layout().ReadyShards() {
		cold, polled := m.cold.Load(shard)
		since, all = max(since, m.coldSince(d, state, shard)), all && (!polled || cold.(bool))
	}
	return since, all && state.LastVouching() <= since || state.Proof().Owed()
}

// Unsure is for the directory's leader. It reports whether owners have yet to show that nothing was lost after a version.
func (f *Feed) Unsure(d *dirlog.Log, state *directory.State) (since uint64, unsure bool) {
	if since, unsure = f.musters.allCold(d, state); !unsure && state.Doubt().Open() {
		return state.Doubt().Since, true
	}
	return since, unsure
}

// LogColdStart comes before an owner can become known, so that no later leader takes it for a respondent of a muster under way.
func (f *Feed) LogColdStart(ctx context.Context, d *dirlog.Log) (err error) {
	var start directory.Start
	d.Inspect(func(state *directory.State) {
		if !state.IsCold() {
			start.Since, start.Cold = f.musters.allCold(d, state)
		}
	})
	if start.Cold {
		_, err = d.Commit(ctx, directory.Command{Start: &start}, nil)
	}
	return err
}

// noteMuster puts in the directory's log what a poll shows of a muster.
func (f *Feed) noteMuster(ctx context.Context, d *dirlog.Log, poll poll) (err error) {
	f.musters.cold.Store(poll.Shard, poll.Muster.Call != 0)
	if poll.Muster.Since == 0 {
		f.musters.told.Delete(poll.Shard)
	} else {
		f.musters.told.Store(poll.Shard, poll.Muster.Since)
	}
	if poll.Muster.Call != 0 {
		if err := f.LogColdStart(ctx, d); err != nil {
			return err
		}
	}
	var c directory.Command
	d.Inspect(func(state *directory.State) {
		doubt, since := state.Doubt(), f.musters.coldSince(d, state, poll.Shard)
		if poll.Muster.Call == 0 && state.IsCold() {
			c.Start = new(directory.Start)
		} else if poll.Muster.Overdue && max(doubt.Raised, state.LastVouching()) <= since {
			c.Doubt = &directory.RaiseDoubt{Since: since}
		} else if state.IsNews(poll.Muster.Heard) {
			c.Heard = &poll.Muster.Heard
		}
	})
	if c.Doubt != nil {
		f.Logger.Warn("too few owners have answered since a cold start, so new uploads are dealt, and earlier ones wait for more", "shard", poll.Shard)
	}
	if c.Start != nil || c.Doubt != nil || c.Heard != nil {
		_, err = d.Commit(ctx, c, nil)
	}
	return err
}

// answer adds to an update what its shard must know before it deals.
func (m *musters) answer(d *dirlog.Log, state *directory.State, poll poll, update *feed.Update) {
	doubt, since := state.Doubt(), m.coldSince(d, state, poll.Shard)
	if poll.Muster.Call == 0 {
		m.warmAt.Store(poll.Shard, state.Version())
	} else {
		update.Muster.Since, update.Muster.Newcomers = since, state.Newcomers(since)
		// The operator's word does not cut short the muster for a proof.
		vouched := state.LastVouching() > since && (!state.Proof().Owed() || poll.Muster.Overdue)
		update.Muster.Excused = vouched || poll.Muster.Overdue && doubt.Raised > since
	}
	orders := ordersFor(d, state, poll)
	update.Muster.Proof, update.Muster.Waived = orders.Proof, orders.Waived
	if doubt.Open() {
		if update.Muster.Doubt = doubt.Raised; poll.Muster.Heard.Raised != doubt.Raised {
			for _, each := range doubt.All() {
				update.Muster.Respondents = append(update.Muster.Respondents, each.Respondents)
			}
		}
	}
	for _, j := range state.DoubtedJobs() {
		if j.Shard == poll.Shard {
			update.Doubted = append(update.Doubted, j.Order.ID)
		}
	}
}
