//go:build unix

package independent

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"capline/client"
	"capline/internal/cli/localcluster"
	"capline/internal/lab/childtest"
	"capline/internal/lab/clustertest"
	"capline/internal/ledger/setup"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
)

func TestEveryPromiseHoldsAcrossARestoreFromAnOldBackup(t *testing.T) {
	forEachSeed(t, (*disaster).play)
}

// forEachSeed plays a disaster on a new cluster.
func forEachSeed(t *testing.T, play func(*disaster)) {
	t.Parallel()
	binary := clustertest.Binary(t)
	for seed := *firstSeed; seed < *firstSeed+*rounds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			r := newRecorder(t, clustertest.Start(t, localcluster.Options{Binary: binary}), seed)
			play(&disaster{recorder: r, binary: binary, customer: r.connect(r.cluster.CustomerToken, patience)})
		})
	}
}

// A disaster loses every ledger at the moment that a decision is acknowledged. The backup knows none of the decisions.
// The merges and bars stay in the history, so the usual checks hold the restored cluster's jobs to them.
type disaster struct {
	*recorder
	binary   string
	customer *client.Client
	// tokens are all that one account has had, the newest last.
	tokens []string
	struck time.Duration
}

func (d *disaster) play() {
	working, stopWork := context.WithCancel(d.ctx)
	f := &fleet{recorder: d.recorder, ctx: working}
	defer f.running.Wait()
	defer stopWork()
	toMerge, toBar := f.muster()
	invited, err := d.operator.Invite(d.ctx, client.Customer, "careless")
	must(d.t, err)
	d.tokens = []string{invited[0].Token.Encode()}
	d.finish(mixedTerms[:1])

	running, backup := d.open(1), filepath.Join(d.t.TempDir(), "backup")
	must(d.t, d.read(d.ctx, d.customer, running))
	deleted := []*order{d.orders[0]}
	must(d.t, d.lookLast(d.customer, deleted[0]))
	d.command("backup", backup)
	// One job from after the backup stays in the history, which holds it whole to every promise.
	d.finish(mixedTerms[:2])
	for _, o := range d.orders[1:] {
		must(d.t, d.lookLast(d.customer, o))
	}
	deleted = append(deleted, d.orders[1])
	d.delete(d.customer, deleted...)
	forgotten := d.open(2)
	d.decide(toMerge, toBar)
	d.restore(backup)

	d.finish(mixedTerms)
	stopWork()
	f.running.Wait()
	d.closeBooks(d.customer)
	d.checkTokens()
	d.checkGone(deleted)
	d.judgeCutShort(running, forgotten)
	d.judge()
}

func (d *disaster) command(args ...string) {
	if out, err := childtest.Command(d.ctx, d.binary, append(args, "--config", d.cluster.Ledgers[0].Config)...).CombinedOutput(); err != nil {
		d.t.Fatalf("capline %v: %v\n%s", args, err, out)
	}
}

// finish runs a job on each of the terms, all at once.
func (d *disaster) finish(terms []client.JobOptions) {
	var all sync.WaitGroup
	for i, options := range terms {
		all.Go(func() {
			options.FreshBudget = true // The dice give the same documents at each call.
			o, err := d.prepare(d.dice(uint64(20+i)), 500, options)
			_ = d.ok(err) && d.ok(d.submit(d.customer, o)) && d.ok(d.follow(d.customer, o, d.dice(uint64(30+i)), nil))
		})
	}
	all.Wait()
}

// open submits a job that the disaster will cut short, and returns once it has results.
func (d *disaster) open(actor uint64) *order {
	o, err := d.prepare(d.dice(actor), 20_000, client.JobOptions{Cap: client.Percent(10), MergeMargin: 2})
	must(d.t, err)
	d.orders = d.orders[:len(d.orders)-1]
	d.endless.Store(o.ID(), true)
	must(d.t, d.submit(d.customer, o))
	for status := (client.JobStatus{}); status.Accepted == 0; sleep(d.ctx, 20*time.Millisecond) {
		status, err = d.status(d.ctx, d.customer, o)
		must(d.t, err)
	}
	return o
}

// decide makes decisions in a random order, loses the directory's leader among them, and every ledger after the last.
func (d *disaster) decide(toMerge, toBar []owner) {
	dice, s := d.dice(5), &saboteur{recorder: d.recorder}
	decisions := []func(){d.reissue, d.reissue, d.reissue}
	for owners := range slices.Chunk(toMerge[:12], 4) {
		decisions = append(decisions, func() { d.merge(owners[:2]...) }, func() { d.merge(owners[1:]...) })
	}
	for _, o := range toBar {
		decisions = append(decisions, func() { d.barSomehow(o, dice) })
	}
	for n, i := range dice.Perm(len(decisions)) {
		if n == len(decisions)/2 {
			if leader := d.cluster.Ledger(d.cluster.Health(d.ctx).Leader(layout.Directory)); leader != nil {
				leader.Kill()
			}
		}
		decisions[i]()
	}
	s.kill(d.cluster.Ledgers)
	d.struck = d.now()
}

func (d *disaster) checkGone(deleted []*order) {
	config, err := setup.LoadLedger(d.cluster.Ledgers[0].Config)
	must(d.t, err)
	for _, o := range deleted {
		_, seen := d.customer.Status(d.ctx, o.ID())
		_, submitted := d.customer.Submit(d.ctx, o.Job, o.input, nil)
		if client.CodeOf(seen) != client.NotFound || submitted == nil {
			d.t.Errorf("a deleted job's status gave %v, and submitting it again %v", seen, submitted)
		}
		for _, folder := range []string{"jobs", "archives", "keys"} {
			if left, _ := filepath.Glob(filepath.Join(config.Blobs, folder, o.ID().String(), "*")); len(left) > 0 { // the pattern is sound
				d.t.Errorf("a deleted job has left %v", left)
			}
		}
	}
}

func (d *disaster) reissue() {
	token, err := d.operator.Reissue(d.ctx, client.Customer, "careless")
	must(d.t, err)
	d.tokens = append(d.tokens, token)
	d.checkTokens()
}

func (d *disaster) checkTokens() {
	for i, token := range d.tokens {
		_, err := d.connect(token, patience).Jobs(d.ctx)
		if newest := i == len(d.tokens)-1; newest && err != nil || !newest && client.CodeOf(err) != client.Unauthorized {
			d.t.Errorf("token %d of %d got the error %v", i+1, len(d.tokens), err)
		}
	}
}

// restore follows the operator's manual. The placers and the machines are left running.
func (d *disaster) restore(backup string) {
	restored := filepath.Join(d.t.TempDir(), "restored")
	d.command("restore", backup, restored)
	d.write(func(h *History) { h.Restored = d.now() })
	for _, p := range d.cluster.Ledgers {
		must(d.t, os.RemoveAll(filepath.Dir(p.Config)))
		must(d.t, os.Rename(filepath.Join(restored, p.Name), filepath.Dir(p.Config)))
		must(d.t, p.Start())
	}
	config, err := setup.LoadLedger(d.cluster.Ledgers[0].Config)
	must(d.t, err)
	d.cluster.Mesh.Close()
	d.cluster.Mesh, err = config.Dial()
	must(d.t, err)
}

// judgeCutShort takes out of the history the two jobs whose charges the restore forgot, and tries the promises that remain for them.
func (d *disaster) judgeCutShort(running, forgotten *order) {
	if status, err := d.status(d.ctx, d.customer, running); err != nil || status.State != client.Cancelled {
		d.t.Errorf("the job that was running at the backup is %+v, %v", status, err)
	}
	must(d.t, d.read(d.ctx, d.customer, running))
	if status, err := d.customer.Submit(d.ctx, forgotten.Job, forgotten.input, nil); err != nil || status.State != client.Cancelled || !slices.Contains(d.history.Listed, forgotten.ID()) {
		d.t.Errorf("the job from after the backup must be listed and stay cancelled, and submitting it again gave %+v, %v", status, err)
	}
	for _, o := range []*order{running, forgotten} {
		if _, err := d.customer.Rerun(d.ctx, o.Job, client.RerunOptions{Function: &client.Function{Cost: 2}}); client.CodeOf(err) != client.Refused {
			d.t.Errorf("a rerun of a job whose charges were lost gave %v", err)
		}
	}
	cut := d.history
	cut.Jobs = map[ident.Job]*Job{}
	for _, id := range []ident.Job{running.ID(), forgotten.ID()} {
		cut.Jobs[id] = d.history.Jobs[id]
		delete(d.history.Jobs, id)
		if slices.ContainsFunc(cut.Jobs[id].Deals, func(deal Deal) bool { return deal.Sent > d.struck }) {
			d.t.Errorf("job %v dealt keys after the restore", id)
		}
	}
	d.history.Listed = slices.DeleteFunc(d.history.Listed, func(id ident.Job) bool { return id == running.ID() || id == forgotten.ID() })
	d.try(&cut, "cap", "cap after a merge", "a key a group", "barred", "one result", "results stay", "agreement first")
}
