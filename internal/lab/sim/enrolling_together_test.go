package sim

import (
	"sync"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/worker/agent"
)

func TestEnrollmentsThatComeTogetherAreEachJudgedAloneAndOutlastACrash(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		good, _ := w.account(client.Owner, "good")
		revoked, _ := w.account(client.Owner, "revoked")
		w.endToken(client.Owner, "revoked", client.Revoked)
		// Each key is sent twice at once, and the ledgers crash at the first answer.
		const keys = 40
		enrolled, answered := make([]agent.Identity, 2*keys), make(chan struct{}, 2*keys)
		var calls sync.WaitGroup
		for key := range keys {
			identity, line := must.Get(agent.NewIdentity(good.Encode())), w.visitor("machine")
			for _, i := range []int{key, keys + key} {
				calls.Go(func() {
					time.Sleep(time.Duration(key) * 5 * time.Millisecond)
					enrolled[i] = must.Get(agent.EnrollVia(w.ctx, line.dial, identity))
					answered <- struct{}{}
				})
			}
			calls.Go(func() {
				if _, err := agent.EnrollVia(w.ctx, line.dial, must.Get(agent.NewIdentity(revoked.Encode()))); api.CodeOf(err) != api.Unauthorized {
					w.failf("a revoked invitation got %v", err)
				}
			})
		}
		<-answered
		killAll(w.ledgers)()
		calls.Wait()
		numbers, line := map[ident.Machine]bool{}, w.visitor("machine")
		for _, first := range enrolled {
			if again := must.Get(agent.EnrollVia(w.ctx, line.dial, first)); again.Machine != first.Machine {
				w.failf("machine %d has become %d", first.Machine, again.Machine)
			}
			numbers[first.Machine] = true
		}
		if len(numbers) != keys {
			w.failf("%d keys have %d numbers", keys, len(numbers))
		}
	})
}
