package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/ledger/control"
	"capline/internal/worker/agent"
)

func TestTheVerdictOnARollbackIsToldOnlyOnceNoShardCanDeal(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		fleet := w.addKeepers("owner", 5)
		before, j := w.imageBeforeAJob(fleet)
		fleet.order((*agent.Agent).Resume)
		w.awaitEnd(j)
		other := must.Get(w.customer.Status(w.ctx, j.ID())).Shard%2 + 1
		restart := inTurn(killAll(w.placers), w.putBack(before))
		w.bucket.watch(func(_ *host, a access) {
			if strings.HasPrefix(a.key, "marks/") && strings.HasSuffix(a.key, fmt.Sprint("/", other)) {
				<-w.ctx.Done()
			}
		})
		restart()
		w.awaitVerdict()
		began := time.Now()
		time.Sleep(2 * time.Second)
		problems := strings.Join(w.health().Problems(), "\n") + "\n"
		if strings.Contains(problems, control.RolledBackWords) || !strings.Contains(problems, fmt.Sprintf("have stopped too: %d\n", other)) {
			w.failf("while a shard has yet to hear of the verdict, the problems are: %s", problems)
		}
		// That shard never hears of it, and after ten seconds would deal nothing.
		if _, err := w.customer.Jobs(w.ctx); client.CodeOf(err) != client.RolledBack || time.Since(began) < 10*time.Second {
			w.failf("after %v a call gives %v", time.Since(began), err)
		}
		w.expectProblem(control.RolledBackWords)
	})
}
