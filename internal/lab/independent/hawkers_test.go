//go:build unix

package independent

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"

	"capline/client"
	"capline/internal/cli/localcluster"
	"capline/internal/lab/clustertest"
)

// Jobs are cancelled after a few seconds, which frees the hawkers' hands for more.
func TestHawkedBidsAndRacingSubmitsBreakNoPromiseWhileServersFail(t *testing.T) {
	t.Parallel()
	binary := clustertest.Binary(t)
	for seed := *firstSeed; seed < *firstSeed+*rounds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			network := newNetwork(t)
			r := newRecorder(t, clustertest.Start(t, localcluster.Options{Binary: binary, Placers: 3, Env: network.env}), seed)
			r.amongHawkers(network)
			r.judge()
			if !slices.ContainsFunc(r.history.Turns, func(turn Turn) bool { return !turn.HasLetter && turn.Drawn > 1 }) {
				t.Error("no bid drew more than one task")
			}
		})
	}
}

func (r *recorder) amongHawkers(network *network) {
	customer := r.connect(r.cluster.CustomerToken, patience)
	rivals := [2]*client.Client{customer, r.colleague(customer)}
	working, stopWork := context.WithCancel(r.ctx)
	f := &fleet{recorder: r, ctx: working}
	defer f.running.Wait()
	defer stopWork()
	credential, _ := r.placerCredential()
	f.start(f.enroll("home", 50, 1), honest)
	hawkers := f.hawk(f.enroll("hawker", 8, 2), f.dialLedgers(working, credential))

	raging, calm := context.WithCancel(r.ctx)
	var people sync.WaitGroup
	defer people.Wait()
	defer calm()
	for lane := range uint64(3) {
		people.Go(func() { r.keepRacing(raging, rivals, r.dice(lane)) })
	}
	people.Go(func() { r.keepMerging(raging, hawkers[:3]) })
	(&saboteur{recorder: r, network: network, dice: r.dice(7), suspended: hawkers[3:6]}).inflictAll()
	calm()
	people.Wait()
	stopWork()
	f.running.Wait()
	r.closeBooks(customer)
}
