//go:build unix

package independent

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"capline/client"
	"capline/internal/cli/localcluster"
	"capline/internal/lab/clustertest"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the seed of the first round, which fixes its faults and jobs but not how they interleave")
	rounds    = flag.Uint64("rounds", 1, "how many seeds to run, each on a new cluster of 3 replicas and one of 5")
)

func TestEveryPromiseHoldsInWhatClientsSawWhileServersFailed(t *testing.T) {
	t.Parallel()
	storms(t, func() string { return "" }, (*saboteur).inflictAll)
}

// storms runs each cluster on a new blob store, which is a folder if its location is empty.
func storms(t *testing.T, newStore func() string, trouble func(*saboteur)) {
	binary := clustertest.Binary(t)
	for _, replicas := range []int{3, 5} {
		t.Run(fmt.Sprint(replicas, " replicas"), func(t *testing.T) {
			t.Parallel()
			for seed := *firstSeed; seed < *firstSeed+*rounds; seed++ {
				t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
					r := storm(t, localcluster.Options{Binary: binary, Ledgers: replicas, Replicas: replicas, Blobs: newStore()}, seed, trouble)
					if r.judge(); seed == *firstSeed && !t.Failed() {
						everyCheckCanFail(t, &r.history)
					}
				})
			}
		})
	}
}

// The fleet has 173 owners, of which 135 work steadily. On these terms a job needs 83 to 99.
var mixedTerms = []client.JobOptions{
	{Cap: client.Percent(10)},
	{Cap: client.Percent(5), MergeMargin: 1}, // any merge of two giants is an overrun
	{Cap: client.Percent(4.2)},               // too few owners for half the cap, so the limit lifts
	{Cap: client.Percent(10), MergeMargin: 3, Checks: 2, NoCombine: true},
}

func storm(t *testing.T, options localcluster.Options, seed uint64, trouble func(*saboteur)) *recorder {
	network := newNetwork(t)
	options.Placers, options.Env = 3, network.env
	r := newRecorder(t, clustertest.Start(t, options), seed)
	r.underLoad(network, trouble)
	return r
}

// underLoad keeps a fleet, customers and an operator busy for as long as the trouble lasts, and then closes the books.
func (r *recorder) underLoad(network *network, trouble func(*saboteur)) {
	t, cluster := r.t, r.cluster
	customer := r.connect(cluster.CustomerToken, patience)

	working, stopWork := context.WithCancel(r.ctx)
	f := &fleet{recorder: r, ctx: working}
	defer f.running.Wait()
	defer stopWork()
	toMerge, toBar := f.muster()
	suspended := f.start(f.enroll("suspended", 8, 1), honest)
	for i, placer := range cluster.Placers {
		reader := r.connect(cluster.CustomerToken, time.Second, placer.Addr)
		f.running.Go(func() { r.browse(working, reader, r.dice(uint64(10+i))) })
	}

	raging, calm := context.WithCancel(r.ctx)
	var people sync.WaitGroup
	defer people.Wait()
	defer calm()
	cancel := make(chan struct{}, 1)
	for lane := range uint64(3) {
		people.Go(func() { r.keepSubmitting(raging, customer, lane) })
	}
	people.Go(func() { r.keepCancelling(raging, customer, cancel) })
	people.Go(func() { r.keepRerunning(raging, customer) })
	people.Go(func() { r.starve(raging, customer) })
	people.Go(func() { r.keepMerging(raging, toMerge) })
	people.Go(func() {
		for dice := r.dice(6); len(toBar) > 0 && sleep(raging, between(dice, 1500, 3500)) && r.barSomehow(toBar[0], dice); {
			toBar = toBar[1:]
		}
	})
	func() {
		defer close(cancel)
		defer calm()
		trouble(&saboteur{recorder: r, network: network, dice: r.dice(7), cancel: cancel, suspended: suspended})
	}()
	t.Logf("%v: healed", r.now())
	people.Wait()
	t.Logf("%v: every job has ended", r.now())
	stopWork()
	f.running.Wait()
	r.closeBooks(customer)
}

// muster starts the fleet, and returns the owners that the operator will merge and bar.
func (f *fleet) muster() (toMerge, toBar []owner) {
	credential, _ := f.placerCredential()
	links := f.dialLedgers(f.ctx, credential)
	f.start(f.enroll("small", 110, 1), honest)
	f.start(f.enroll("giant", 1, 60), honest)
	f.start(f.enroll("lossy", 12, 2), losesReplies)
	f.start(f.enroll("replayer", 12, 2), replays)
	f.start(f.enroll("rebooter", 3, 4), reboots)
	f.start(f.enroll("cloner", 2, 6), cloned)
	f.start(f.enroll("liar", 2, 8), lies)
	f.start(f.enroll("broken", 1, 4), crashes)
	f.grab(f.enroll("grabber", 1, 24), links)
	toMerge = slices.Concat(f.start(f.enroll("alias", 13, 6), honest), f.grab(f.enroll("grabbing-alias", 2, 8), links))
	toBar = slices.Concat(f.start(f.enroll("outcast", 3, 4), honest), f.grab(f.enroll("grabbing-outcast", 3, 6), links))
	for i, owners := range [][]owner{toMerge, toBar} {
		f.dice(uint64(8+i)).Shuffle(len(owners), func(a, b int) { owners[a], owners[b] = owners[b], owners[a] })
	}
	return toMerge, toBar
}

func (r *recorder) keepSubmitting(ctx context.Context, c *client.Client, lane uint64) {
	for dice, n := r.dice(lane), lane; ctx.Err() == nil; n++ {
		o, err := r.prepare(dice, 500, mixedTerms[n%uint64(len(mixedTerms))])
		if !r.ok(err) || !r.ok(r.submit(c, o)) || !r.ok(r.follow(c, o, r.dice(100+n), nil)) {
			return
		}
	}
}

// keepRerunning runs each set of documents four times, by when the larger owners have long been at the limit.
func (r *recorder) keepRerunning(ctx context.Context, c *client.Client) {
	for dice := r.dice(50); ctx.Err() == nil; {
		o, err := r.prepare(dice, 200, client.JobOptions{Cap: client.Percent(40)})
		if !r.ok(err) || !r.ok(r.submit(c, o)) || !r.ok(r.follow(c, o, dice, nil)) {
			return
		}
		for input, cost := o, uint32(2); cost <= 4 && (cost == 2 || ctx.Err() == nil); cost++ {
			o, err = r.rerun(c, input, o, client.RerunOptions{Function: &client.Function{Cost: cost}})
			if !r.ok(err) || !r.ok(r.follow(c, o, dice, nil)) {
				return
			}
		}
	}
}

// keepCancelling has a slow job running for every partition to cancel.
func (r *recorder) keepCancelling(ctx context.Context, c *client.Client, cancel <-chan struct{}) {
	for dice := r.dice(3); ctx.Err() == nil; {
		o, err := r.prepare(dice, 3000, client.JobOptions{Cap: client.Percent(5), Weight: 0.3})
		if !r.ok(err) || !r.ok(r.submit(c, o)) || !r.ok(r.follow(c, o, dice, cancel)) {
			return
		}
	}
}

// starve has a job that needs 803 owners open throughout.
func (r *recorder) starve(ctx context.Context, c *client.Client) {
	o, err := r.prepare(r.dice(4), 400, client.JobOptions{Cap: client.DefaultCap})
	if r.ok(err) {
		r.note(o.ID(), func(j *Job) { j.Starved = true })
		_ = r.ok(r.submit(c, o)) && r.ok(r.follow(c, o, r.dice(4), ctx.Done()))
	}
}

// keepMerging merges owners by twos and threes, sometimes into the one before.
func (r *recorder) keepMerging(ctx context.Context, owners []owner) {
	for dice := r.dice(5); len(owners) >= 3 && sleep(ctx, between(dice, 1000, 3000)); {
		n := 2 + dice.IntN(2)
		if !r.merge(owners[:n]...) {
			return
		}
		owners = owners[n-dice.IntN(2):]
	}
}
