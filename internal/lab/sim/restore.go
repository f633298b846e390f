package sim

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/lab/drill/check"
	"capline/internal/lab/drill/history"
	"capline/internal/lab/drill/scenario"
	"capline/internal/ledger/backup"
	"capline/internal/ledger/replica/replicasim"
	"capline/internal/ledger/setup"
	"capline/internal/proto/ident"
	jobs "capline/internal/proto/job"
)

// backUp may fail during the storm, as a real one may.
func (w *world) backUp() {
	dir := filepath.Join(w.newFolder(), "backup")
	if _, err := backup.TakeVia(w.ctx, dir, w.ledgers[0].config.Vault(), w.dialLedgers()); err != nil {
		w.note("backups that failed", err.Error())
		return
	}
	w.note("backups", dir)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.backups = append(w.backups, dir)
}

// restoreAll ends the cluster's life once or twice, and goes on each time from any backup so far. Before each end the
// store may refuse the logs' segments and snapshots, while owners are invited and merged, jobs end and another backup is taken.
func (w *world) restoreAll(stopFollowing func()) {
	dice := w.plan.dice(streamRestores)
	w.backingUp.Wait()
	for range pick(dice, 1, 1, 2) {
		time.Sleep(between(dice, 0, pick(dice, time.Second, time.Second, 6*time.Second)))
		undo, allow := []func(){}, func() {}
		refused := dice.IntN(4) > 0
		if refused {
			w.note("logs refused before a restore", "")
			allow = w.refuse(refusal{prefix: "logs/"})
		}
		ctx, giveUp := context.WithCancel(w.ctx)
		var lastActs sync.WaitGroup
		w.recruitInHaste(ctx, refused)
		a, b := w.twoOwners(dice)
		lastActs.Go(func() { w.merge(ctx, a, b) })
		time.Sleep(between(dice, 0, 10*time.Second))
		if dice.IntN(2) == 0 {
			w.backUp()
		}
		w.keepCheckpoints()
		for _, p := range w.ledgers {
			undo = append(undo, kill(p))
		}
		giveUp()
		stopFollowing()
		lastActs.Wait()
		allow()
		w.install(pick(dice, w.backups...))
		inTurn(undo...)()
		w.checkDecisions()
	}
}

// recruitInHaste, while the logs are refused, passes on invitations without waiting for the store.
func (w *world) recruitInHaste(ctx context.Context, refused bool) {
	if refused {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, 300*time.Millisecond)
		defer cancel()
	}
	w.recruit(ctx, 2)
}

func (w *world) twoOwners(dice *rand.Rand) (a, b uint32) {
	owners := w.regulars()
	order := dice.Perm(len(owners))
	return owners[order[0]], owners[order[1]]
}

// keepCheckpoints notes the transcripts of the archived jobs, which from then on may only grow.
func (w *world) keepCheckpoints() {
	var fetching sync.WaitGroup
	ctx, cancel := context.WithTimeout(w.ctx, time.Second)
	defer cancel()
	for _, j := range w.jobs {
		fetching.Go(func() {
			if status, err := w.customer.Status(ctx, j.ID()); err == nil && status.Archived && !jobs.EndedByRestore(status.Reason) {
				j.archived = true
				w.extendCheckpoint(ctx, j)
			}
		})
	}
	fetching.Wait()
}

func (w *world) extendCheckpoint(ctx context.Context, j *job) {
	if fetched, err := w.customer.Transcript(ctx, j.ID()); err == nil {
		if now := fetched.Records; len(now) < len(j.checkpoint) || !slices.EqualFunc(now[:len(j.checkpoint)], j.checkpoint, bytes.Equal) {
			w.failf("%s: lasting: a restore has rewritten its transcript", j.Name)
		}
		j.checkpoint = fetched.Records
	}
}

// install gives the ledgers, which are down, the folders that `capline restore` writes.
func (w *world) install(from string) {
	w.demand(w.tryInstalling(from, backup.Options{}), "restoring")
}

func (w *world) tryInstalling(from string, options backup.Options) error {
	config, dir := w.ledgers[0].config, filepath.Join(w.newFolder(), "restored")
	options.Store = setup.GuardStore(w.storeOf(w.visitor("restorer")), config.Blobs, config.Vault().Root())
	_, err := backup.Restore(w.ctx, dir, from, config, options)
	for tries := 0; client.CodeOf(err) == client.Unavailable && tries < 100; tries++ { // The store may fail, as it may for anybody.
		time.Sleep(time.Second)
		_, err = backup.Restore(w.ctx, dir, from, config, options)
	}
	if err != nil {
		return err
	}
	w.note("restores", from)
	if w.restoredAt.IsZero() {
		w.restoredAt = time.Now()
	}
	w.mount(dir)
	return nil
}

func (w *world) mount(dir string) {
	for _, p := range w.ledgers {
		p.config = must.Get(setup.LoadLedger(filepath.Join(dir, p.name)))
		p.volume = &volume{replicasim.NewDisk(w.plan.seed), p.config.Data}
	}
}

// checkDecisions demands that each number still means its owner or nobody, and that each acknowledged merge is kept.
func (w *world) checkDecisions() {
	accounts, err := w.operator.Accounts(w.ctx, client.Owner)
	w.demand(err, "listing owners")
	next, err := w.operator.Invite(w.ctx, client.Owner, fmt.Sprint("newcomer-", time.Now().UnixNano()))
	w.demand(err, "inviting an owner")
	w.mu.Lock()
	defer w.mu.Unlock()
	accounts = append(accounts, client.Account{ID: uint32(next[0].Enrollment), Name: next[0].Name})
	w.ownerOf = map[uint32]string{}
	for _, account := range accounts {
		if place, given := w.places[ident.Enrollment(account.ID)]; given {
			if w.cast.Enrollments[place].Name != account.Name {
				w.failf("lasting: %s has the number of %s", account.Name, w.cast.Enrollments[place].Name)
			}
			w.ownerOf[place] = account.MergedInto
			if account.MergedInto == "" {
				w.ownerOf[place] = account.Name
			}
		}
	}
	for _, merge := range w.merges {
		if a, b := merge.Enrollments[0], merge.Enrollments[1]; w.ownerOf[a] != w.ownerOf[b] {
			w.failf("lasting: the merge of %s and %s is lost", w.cast.Enrollments[a].Name, w.cast.Enrollments[b].Name)
		}
	}
}

// judgeCutOff judges a job from before the restore, and returns false if that has left it whole, for judge to go on with.
func (w *world) judgeCutOff(j *job, evidence *check.Case) bool {
	evidence.Closures = append(evidence.Closures, check.Closure{Since: w.restoredAt.UnixNano(), Cause: "the cluster was restored"})
	status, err := w.customer.Status(w.ctx, j.ID())
	if client.CodeOf(err) == client.NotFound && j.View().State == scenario.Unsubmitted {
		status.Reason, err = jobs.RestoredFrom, nil
	}
	w.demand(err, j.Name)
	if !jobs.EndedByRestore(status.Reason) {
		w.count("jobs whole after a restore", 1)
		w.extendCheckpoint(w.ctx, j)
		w.checkReadersKnown(j)
		return false
	}
	if j.archived {
		w.failf("%s: lasting: it was archived, and is now cancelled: %s", j.Name, status.Reason)
	}
	// It may have lost results, charges and so its overruns, as the manual says. What it gave out is still held to the cap.
	evidence.Log, evidence.Expect.States = j.recorded(), []client.State{client.Cancelled}
	evidence.Ending = check.Ending{State: client.Cancelled}
	for _, merge := range w.merges {
		evidence.Ending.Overruns = append(evidence.Ending.Overruns, merge.Enrollments)
	}
	w.demandVerdict(j, *evidence)
	w.count("jobs ended by a restore", 1)
	return true
}

func (w *world) checkReadersKnown(j *job) {
	w.demand(j.recorded().Visit(history.Visitor{Reply: func(reply *history.Reply) {
		if place := w.cast.Machines[reply.Machine].Enrollment; w.ownerOf[place] == "" {
			w.failf("%s: lasting: its archive has %s, whom the cluster has lost", j.Name, w.cast.Enrollments[place].Name)
		}
	}}), j.Name)
}
