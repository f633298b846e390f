package exchange_test

import (
	"math/rand/v2"
	"testing"

	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
)

func TestABidLeavesOutAnyNumberOfJobsAndFewOthers(t *testing.T) {
	random := rand.NewChaCha8([32]byte{1})
	draw := func(count int) []ident.Job {
		jobs := make([]ident.Job, count)
		for i := range jobs {
			_, _ = random.Read(jobs[i][:])
		}
		return jobs
	}
	for count, mostInError := range map[int]int{exchange.MaxShunned: 0, 100: 2, 1000: 400, 10_000: 10_000} {
		random.Seed([32]byte{1})
		var sent, got exchange.Request
		shunned := draw(count)
		sent.Shun(shunned, 7)
		encoded := sent.Append(nil)
		if err := got.Decode(encoded); err != nil || len(encoded) > 2200 {
			t.Fatalf("%d jobs take %d bytes: %v", count, len(encoded), err)
		}
		for _, job := range shunned {
			if !got.Shuns(job) {
				t.Fatalf("of %d jobs, %v is not left out", count, job)
			}
		}
		inError := 0
		for _, job := range draw(10_000) {
			if got.Shuns(job) {
				inError++
			}
		}
		if inError > mostInError {
			t.Errorf("beside %d jobs, %d of 10,000 others are left out", count, inError)
		}
	}
}
