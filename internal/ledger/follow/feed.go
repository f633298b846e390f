package follow

import (
	"context"
	"slices"
	"time"

	"capline/internal/base/headway"
	"capline/internal/base/sleep"
	"capline/internal/kernel"
	"capline/internal/ledger/capacity"
	"capline/internal/ledger/custody"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/dirlog"
	"capline/internal/ledger/lead"
	"capline/internal/ledger/mesh"
	"capline/internal/ledger/muster"
	"capline/internal/ledger/replica"
	"capline/internal/ledger/rpc"
	"capline/internal/ledger/scribe"
	"capline/internal/policy"
	"capline/internal/proto/feed"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
)

const (
	// pollWait is the longest that a poll waits for pressing news, and so the most that presence lags.
	pollWait = 500 * time.Millisecond
	// pollTimeout gives up on a frozen directory leader long before the shard would stop granting. It does not run while a reply arrives.
	pollTimeout = 3 * time.Second
	// standingsPerEntry keeps an update for a very large fleet under replica.MaxCommand.
	standingsPerEntry = 50_000
	// tagsPerEntry does the same for its tags.
	tagsPerEntry = 1000
	// portionBytes does so for its merges and jobs, and bounds the standings and tags of one reply.
	portionBytes = 2 << 20
)

// A poll says what a shard has applied, and asks for what came after.
type poll struct {
	directory.Progress
	// Leader is the node that asks. An earlier release does not say.
	Leader layout.NodeID `json:",omitempty"`
	// Lag is how long the shard took over the last update.
	Lag time.Duration `json:",omitempty"`
	// Whole asks for every enrollment's presence, which a shard keeps outside its log.
	Whole bool
	// At is where the last reply left off, if that was only a page.
	At directory.Cursor `json:",omitzero"`
	// RolledBack is the kernel's verdict.
	RolledBack bool      `json:",omitempty"`
	Muster     mustering `json:",omitzero"`
	// Watermarks cover the machines that Muster counts.
	Watermarks custody.Shown `json:",omitempty"`
	Backlog    feed.Backlog
	Overgrown  map[ident.Job]capacity.Overgrowth `json:",omitempty"`
}

// pollRPC has a path that no earlier release knows, since one would take a page for the whole.
var pollRPC = rpc.Path[poll, reply]("/v1/control/portions")

func (f *Feed) servePoll(ctx context.Context, poll poll) (reply, error) {
	update, err := f.updateFor(ctx, poll)
	return replyOf(update), err
}

func (f *Feed) updateFor(ctx context.Context, poll poll) (update directory.Portion, err error) {
	d, err := f.Directory.Leading()
	if err != nil {
		return update, err
	}
	f.stopped.Store(poll.Shard, poll.RolledBack)
	if strayed, err := f.judge(ctx, d, poll); err != nil {
		return update, err
	} else if strayed {
		if poll.RolledBack {
			sleep.For(ctx, pollWait)
		}
		return directory.Portion{Update: feed.Update{From: poll.Version, To: poll.Version, RolledBack: true}}, nil
	}
	if err := f.judgePolled(ctx, d, poll.Watermarks); err != nil {
		return update, err
	}
	if err := f.noteProof(ctx, d, poll); err != nil {
		return update, err
	}
	if err := f.noteMuster(ctx, d, poll); err != nil {
		return update, err
	}
	f.Room.NotePoll(poll.Shard, poll.Leader, time.Now())
	f.Room.NoteLag(poll.Leader, poll.Lag, time.Now())
	f.backlogs.post(poll.Shard, poll.Backlog, time.Now())
	progress := directory.Command{Progress: &poll.Progress}
	if v := d.View(); !v.Followers.Has(poll.Shard, min(poll.Version, v.Pressing)) {
		// Someone may be waiting for this, so it does not wait for the news.
		if _, err := d.Commit(ctx, progress, nil); err != nil {
			return update, err
		}
	}
	waiting, cancel := context.WithTimeout(ctx, pollWait)
	defer cancel()
	if err := d.Await(waiting, func(v *dirlog.View) bool { return v.Pressing > poll.Version || poll.Whole || poll.At.Version > 0 }); lead.Deposed(err) {
		return update, err
	}
	// The update comes from a state that is proved current, so a deposed leader cannot keep a shard granting.
	read := func(state *directory.State) {
		if update = state.Portion(poll.Shard, poll.Version, poll.Whole, poll.At, portionBytes); update.Next != (directory.Cursor{}) {
			return
		}
		if poll.Whole || state.LastPressing() > poll.Version {
			update.Shares, update.CustomerShares = state.Shares(poll.Shard), directory.CustomerShares(state)
			update.Revoked, update.Suspended = state.JobsOf(directory.Revoked, poll.Shard), state.JobsOf(directory.Suspended, poll.Shard)
		}
		if update.Epoch = state.EpochOf(update.To); state.Followers.Has(poll.Shard, poll.Version+1) {
			update.Confirmed = poll.Version + 1
		}
		f.musters.answer(d, state, poll, &update.Update)
		update.Unfounded = state.Unfounded(poll.Shard)
		update.Watermark, update.WatermarkInterim = state.Watermark()
		update.WatermarkEpoch = state.EpochOf(update.Watermark)
		f.Vault.RaiseWatermark(update.Watermark, update.WatermarkEpoch, update.WatermarkInterim) // for heartbeats, before those may have it
		f.noteFooting(d, state)
		update.Ending, update.RolledBack = state.LastEnding(), state.IsRolledBack()
	}
	if d.View().Followers.Has(poll.Shard, poll.Version) {
		err = d.Barrier(ctx, read)
	} else {
		_, err = d.Commit(ctx, progress, func(state *directory.State, _ directory.Outcome) { read(state) })
	}
	if len(poll.Overgrown) > 0 {
		update.Crowding = f.Room.Crowding(d, poll.Shard, poll.Overgrown)
	}
	update.Waiting = f.Waiting(poll.Shard)
	update.Backlogs, update.Unsure = f.backlogs.current(time.Now()), f.Presence.IsYoung()
	return update, err
}

// follow keeps a shard that this node leads up to date with the directory, and signals when it holds an ended job,
// or a rerun that waits for its charges.
func (f *Feed) follow(ctx context.Context, sh lead.Shard, ended, waiting chan<- struct{}) {
	progress := poll{Progress: directory.Progress{Shard: sh.ID()}, Leader: f.Node}
	progress.Muster.Heard.Shard = sh.ID()
	last := followed{at: time.Now()}
	f.followed.Store(sh.ID(), last)
	defer f.followed.Delete(sh.ID())
	defer sh.Muster().Obey(muster.Orders{})
	read := func(state *kernel.Kernel, p *policy.Policy) {
		progress.Version, progress.Whole, progress.Backlog = state.Version(), !p.Informed(), p.Backlog()
		progress.Overgrown, progress.RolledBack, progress.Epoch = capacity.OvergrownOf(state, p), state.RolledBack(), state.Epoch()
		progress.Muster.Heard.Raised, progress.Muster.Heard.Answered = sh.Muster().Roll.Answers(state.Owner)
		signalIf(slices.ContainsFunc(state.Jobs(), (*kernel.Job).Ended), ended)
		signalIf(slices.ContainsFunc(state.Jobs(), awaitsCharges), waiting)
	}
	for sh.Do(ctx, nil, read) != nil {
		if !sleep.For(ctx, rpc.RetryPause) {
			return
		}
	}
	var ahead pages
	for failing := false; ctx.Err() == nil; {
		err := f.sync(ctx, sh, progress, &ahead, &progress.Lag, read)
		if err != nil && !failing && ctx.Err() == nil && !lead.Deposed(err) {
			f.Logger.Warn("shard cannot follow the directory", "shard", sh.ID(), "error", err)
		} else if err == nil && failing {
			f.Logger.Info("shard follows the directory again", "shard", sh.ID())
		}
		if last.failure = err; err == nil {
			last.at = time.Now()
		}
		f.followed.Store(sh.ID(), last)
		if failing = err != nil; failing {
			sleep.For(ctx, rpc.RetryPause)
		}
	}
}

func signalIf(due bool, to chan<- struct{}) {
	if due {
		select {
		case to <- struct{}{}:
		default:
		}
	}
}

func (f *Feed) sync(ctx context.Context, sh lead.Shard, progress poll, ahead *pages, lag *time.Duration, read func(*kernel.Kernel, *policy.Policy)) error {
	polling, cancel := headway.Within(ctx, pollTimeout)
	defer cancel()
	progress.Muster.Call, progress.Muster.Overdue = sh.Muster().Overdue()
	log := sh.Replica().Status()
	progress.Muster.Witnessed, progress.Muster.Unproven, progress.Muster.Done = log.Witnessed, unprovenOf(sh.ID(), log.Doubt), sh.Muster().Done()
	progress.Muster.Since, progress.Watermarks, progress.At = f.starts.since(), f.Vault.Unjudged(), ahead.next
	answer, err := pollRPC.Call(mesh.FollowHeadway(polling), f.Mesh, layout.Directory, progress)
	if err != nil {
		return err
	}
	portion, err := answer.portion()
	if err != nil {
		return err
	}
	update, complete := ahead.add(portion)
	if !complete {
		return nil
	}
	if !update.RolledBack {
		f.Vault.NoteJudged(progress.Watermarks)
	}
	f.Vault.RaiseWatermark(update.Watermark, update.WatermarkEpoch, update.WatermarkInterim)
	if update.Muster.Since != 0 {
		f.starts.told.Store(sh.Muster(), start{progress.Muster.Call, update.Muster.Since})
	}
	sh.Muster().Obey(muster.Orders{Proof: update.Muster.Proof, Waived: update.Muster.Waived})
	sh.Muster().Discount(progress.Muster.Call, update.Muster.Newcomers)
	sh.Muster().FollowDoubt(update.Muster.Doubt, update.Muster.Respondents...)
	err = f.Fences.Raise(ctx, sh.ID(), update.Ending)
	if err == nil {
		err = f.Archives.Usage.BeforeDrop(ctx, sh, update.Deleted)
	}
	// Each part's news is worked out from the kernel as it then is, and goes into the next entry.
	var news kernel.Entry
	for _, part := range splitUpdate(update) {
		if began := time.Now(); err == nil {
			err = sh.Do(ctx, news, func(k *kernel.Kernel, p *policy.Policy) {
				part.Doubted, part.Waiting = update.Doubted, update.Waiting
				p.Follow(part)
				news = scribe.News(k, part)
				read(k, p)
			})
			*lag = time.Since(began)
		}
	}
	if err == nil && news != nil {
		err = sh.Do(ctx, news, read)
	}
	if err == nil && update.Muster.Excused && update.To >= update.Muster.Doubt {
		sh.Muster().Excuse(progress.Muster.Call)
	}
	if err == nil && log.Doubt != (replica.Doubt{}) && !update.RolledBack {
		err = sh.Replica().Prove(ctx, log.Doubt)
	}
	return err
}

// splitUpdate moves the bulk of a large update into earlier ones that leave the shard's version as it is.
// Standings are states and not changes, so it does no harm to apply some early or twice.
func splitUpdate(update feed.Update) []feed.Update {
	var parts []feed.Update
	for len(update.Enrollments) > standingsPerEntry {
		parts = append(parts, feed.Update{From: update.From, To: update.From, Enrollments: update.Enrollments[:standingsPerEntry]})
		update.Enrollments = update.Enrollments[standingsPerEntry:]
	}
	for len(update.Machines) > standingsPerEntry {
		parts = append(parts, feed.Update{From: update.From, To: update.From, Machines: update.Machines[:standingsPerEntry]})
		update.Machines = update.Machines[standingsPerEntry:]
	}
	for len(update.Tags) > tagsPerEntry {
		parts = append(parts, feed.Update{From: update.From, To: update.From, Tags: update.Tags[:tagsPerEntry]})
		update.Tags = update.Tags[tagsPerEntry:]
	}
	return append(parts, update)
}
