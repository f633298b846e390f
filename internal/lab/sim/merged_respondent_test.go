package sim

import (
	"fmt"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/ledger/muster"
	"capline/internal/proto/api"
	"capline/internal/worker/agent"
)

func TestAMergeMakesNoRespondentOfANewcomer(t *testing.T) {
	t.Parallel()
	// An owner goes by its lowest number, which may be that of an invitation that nobody had used.
	for _, invitedFirst := range []bool{false, true} {
		t.Run(fmt.Sprint("invited first: ", invitedFirst), func(t *testing.T) {
			play(t, 3, func(w *world) {
				w.open()
				var tokens []api.Token
				invite := func() {
					for i := range 2 {
						token, _ := w.account(client.Owner, fmt.Sprint("newcomer", i))
						tokens = append(tokens, token)
					}
				}
				if invitedFirst {
					invite()
				}
				fleet := w.addKeepers("owner", 2)
				before, j := w.imageBeforeAJob(fleet)
				fleet.order((*agent.Agent).Resume)
				w.awaitEnd(j)
				honest := fleet.kill()
				inTurn(killAll(w.placers), w.putBack(before))()
				if !invitedFirst {
					invite()
				}
				var newcomers keepers
				for i, token := range tokens {
					name := fmt.Sprint("newcomer", i)
					must.Get(w.operator.Merge(w.ctx, fmt.Sprint("owner", i), name))
					newcomers = append(newcomers, w.addKeeper(name, token))
				}
				if time.Sleep(muster.Patience + 15*time.Second); newcomers.keys() > 0 {
					w.failf("%d keys have left with no witness", newcomers.keys())
				}
				honest()
				w.awaitVerdict()
			})
		})
	}
}
