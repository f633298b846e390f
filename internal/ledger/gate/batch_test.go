package gate

import (
	"math/rand/v2"
	"slices"
	"testing"

	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
)

func TestTurnsKeepTheirOwnReportsInABatchThatIsReused(t *testing.T) {
	dice, task := rand.New(rand.NewPCG(1, 2)), ident.Task(0)
	for range 200 {
		b := batches.Get().(*batch)
		var want [][]exchange.Report
		for range dice.IntN(20) {
			var sent exchange.Request
			for range dice.IntN(exchange.MaxGrants + 1) {
				task++
				sent.Reports = append(sent.Reports, exchange.Report{Task: task})
			}
			turn := b.next()
			if err := turn.Request.Decode(sent.Append(nil)); err != nil {
				t.Fatal(err)
			}
			if refused := dice.IntN(4) == 0; refused {
				b.turns = b.turns[:len(b.turns)-1]
				continue
			}
			b.keepReports(turn)
			want = append(want, sent.Reports)
		}
		for i := range want {
			if got := b.turns[i].Request.Reports; !slices.EqualFunc(got, want[i], func(a, b exchange.Report) bool { return a.Task == b.Task }) {
				t.Fatalf("turn %d has %v, want %v", i, got, want[i])
			}
		}
		b.release()
	}
}
