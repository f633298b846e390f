package control_test

import (
	"fmt"
	"sync"
	"testing"

	"capline/client"
	"capline/internal/lab/clustertest"
	"capline/internal/proto/api"
)

// BenchmarkRacingSubmits times one customer's submits of different documents, which all begin at once.
func BenchmarkRacingSubmits(b *testing.B) {
	for _, jobs := range []int{50, 200} {
		for _, how := range []string{"fresh-budget", "one-client", "a-client-each"} {
			b.Run(fmt.Sprint(jobs, "/", how), func(b *testing.B) {
				s, root := newSite(b, clustertest.Binary(b)), b.TempDir()
				login := must(s.customer.SharedLogin(s.ctx, root))
				for b.Loop() {
					var all sync.WaitGroup
					for range jobs {
						c, text := s.customer, api.NewSecret()
						if how == "a-client-each" {
							c = must(client.New(login, client.Options{}))
							b.Cleanup(c.Close)
						}
						all.Go(func() {
							input := client.InputOf([][]client.Document{{{Bytes: text[:]}}})
							job := must(client.NewJob(root, input, client.JobOptions{Cap: client.Percent(100), FreshBudget: how == "fresh-budget"}))
							if _, err := c.Submit(s.ctx, job, input, nil); err != nil {
								b.Error(err)
							}
						})
					}
					all.Wait()
				}
			})
		}
	}
}
