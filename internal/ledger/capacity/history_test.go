package capacity

import (
	"fmt"
	"testing"
	"time"

	"capline/internal/ledger/directory"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/spec"
)

// BenchmarkOneJobAfterMany times all that the directory's leader does under its lock for one job, from its admission to its archive.
func BenchmarkOneJobAfterMany(b *testing.B) {
	for _, history := range []int{1000, 100_000, 1_000_000} {
		b.Run(fmt.Sprint(history), func(b *testing.B) {
			r, state, jobs := New(Config{Memory: usableOf(8)}), ledgers(3), 0
			terms := job.Terms{Groups: 50, Documents: 50, Cap: 5, Checks: 1, Weight: 1, Function: spec.Spec{Format: spec.Current}}
			next := func() (*job.Order, []directory.Command) {
				jobs++
				order := job.Order{ID: ident.Job{byte(jobs), byte(jobs >> 8), byte(jobs >> 16)}, Customer: 1, Terms: terms}
				return &order, []directory.Command{
					{Bind: &directory.Bind{Customer: 1, Order: order, Listed: jobs > history}},
					{Archive: &directory.Archive{Job: order.ID, Key: "archive", Bytes: 10_000, Work: 1}},
				}
			}
			for range history {
				_, commands := next()
				state.Do(commands[0])
				state.Do(commands[1])
			}
			for b.Loop() {
				order, commands := next()
				if admitted, refusal := r.reserve(state, time.Time{}, order); !admitted {
					b.Fatal(refusal)
				}
				r.settle(order)
				for _, c := range commands {
					before := state.Version()
					if err := state.Do(c).Err; err != nil {
						b.Fatal(err)
					}
					state.Facts(before)
					for _, shard := range state.Layout().ReadyShards() {
						state.Update(shard, before)
						state.Shares(shard)
					}
				}
			}
		})
	}
}
