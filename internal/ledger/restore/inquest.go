package restore

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"capline/internal/base/sleep"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/dirlog"
	"capline/internal/ledger/rpc"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
)

// A hearing weighs the watermarks that machines show one leader of a restored directory.
type hearing struct {
	directory.Inquest
	life  uint32
	began time.Time
	news  chan struct{}

	mu sync.Mutex
	// respondents have shown one that the store had, since they were last counted. old is set by one that it lacked.
	respondents []ident.Enrollment
	old         bool
}

// HearWatermark takes the watermark of an authenticated heartbeat.
// The machine's key is this incarnation's, so the heartbeat is no replay from before the restore.
func (k *Keeper) HearWatermark(from ident.Enrollment, beat exchange.Beat) {
	h := k.hearing.Load()
	if h == nil {
		return
	}
	for _, shown := range append(beat.Interims[:], beat.Watermark) { // The one that counts comes after any proof.
		if shown.Version != 0 && directory.LifeOf(shown.Version) != h.life && k.Vault.IsWatermark(shown) {
			h.hear(from, shown, beat.Unsure || shown.Interim)
		}
	}
}

func (h *hearing) hear(from ident.Enrollment, shown exchange.Watermark, unsure bool) {
	had, lacked := h.Weigh(shown.Version, shown.Epoch)
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.old = h.old || lacked; had && !unsure {
		h.respondents = append(h.respondents, from)
	}
	select {
	case h.news <- struct{}{}:
	default:
	}
}

func (h *hearing) take() (respondents []ident.Enrollment, old bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	respondents, h.respondents = h.respondents, nil
	return respondents, h.old
}

// holdInquest logs what the watermarks show, for as long as this node leads. A late machine may still prove a loss.
func (k *Keeper) holdInquest(ctx context.Context, d *dirlog.Log) {
	h := &hearing{began: time.Now(), news: make(chan struct{}, 1)}
	if d.Inspect(func(state *directory.State) { h.Inquest, h.life = state.Inquest(), state.CurrentLife() }); h.Reach == nil || h.Lacking > 0 {
		return
	}
	k.hearing.Store(h)
	defer k.hearing.Store(nil)
	for owners, awaited := map[ident.Enrollment]bool{}, h.AwaitsMachines(); ; {
		select {
		case <-ctx.Done():
			return
		case <-h.news:
		}
		respondents, old := h.take()
		if old {
			k.Logger.Error("a machine has shown that the cluster was restored on an old copy of its blob store, so no earlier upload runs again, and all tags are void: " +
				"give the tags again, and only then repeat the merges, suspensions, revocations and deletions that came after the copy, and tell customers")
			find(ctx, d, directory.Finding{Old: true})
			return
		}
		if awaited {
			if d.Inspect(func(state *directory.State) { owners = withOwners(state, owners, respondents) }); len(owners) >= h.Needed {
				k.Logger.Info("machines have shown no sign that the cluster was restored on an old copy of its blob store", "owners", len(owners))
				find(ctx, d, directory.Finding{Heard: true})
				awaited = false
			}
		}
	}
}

// returnWithin is the time that a fleet which is there takes to enroll again.
const returnWithin = 15 * time.Second

// AwaitInquest gives the machines that time to show an old store, before a new upload is judged by its lists.
func (k *Keeper) AwaitInquest(ctx context.Context, d *dirlog.Log) error {
	for h := k.hearing.Load(); h != nil && time.Since(h.began) < returnWithin; {
		var expected int
		d.Inspect(func(state *directory.State) {
			if state.Inquest().AwaitsMachines() {
				_, _, expected = state.Census()
			}
		})
		if expected == 0 || !sleep.For(ctx, rpc.RetryPause) {
			break
		}
	}
	return ctx.Err()
}

// withOwners counts each owner once, as merges now have it, and only if it was known before the restore.
func withOwners(state *directory.State, owners map[ident.Enrollment]bool, more []ident.Enrollment) map[ident.Enrollment]bool {
	next, accounts := map[ident.Enrollment]bool{}, state.Accounts(directory.Owner)
	for _, e := range slices.AppendSeq(more, maps.Keys(owners)) {
		if int(e) <= len(accounts) && accounts[e-1].Made <= state.LastInheriting() {
			next[state.OwnerOf(e)] = true
		}
	}
	return next
}

func find(ctx context.Context, d *dirlog.Log, finding directory.Finding) {
	for {
		if _, err := d.Commit(ctx, directory.Command{Finding: &finding}, nil); err == nil || !sleep.For(ctx, rpc.RetryPause) {
			return
		}
	}
}
