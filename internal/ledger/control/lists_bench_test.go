package control_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"capline/client"
	"capline/internal/lab/clustertest"
	"capline/internal/lab/drill/s3front"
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

// BenchmarkANewProfilesFirstSubmit times a submit that must first fetch every earlier list, from a store that is 20 ms away.
func BenchmarkANewProfilesFirstSubmit(b *testing.B) {
	s := newDistantSite(b)
	login, root := must(s.customer.SharedLogin(s.ctx, b.TempDir())), b.TempDir()
	var earlier sync.WaitGroup
	for range 200 {
		earlier.Go(func() { s.submitOne(s.customer, root) })
	}
	earlier.Wait()
	for b.Loop() {
		s.submitOne(s.connect(login), b.TempDir())
	}
}

// BenchmarkOneSmallJob times a job on an idle cluster, until it is submitted and until its results are ready.
func BenchmarkOneSmallJob(b *testing.B) {
	s, root := newDistantSite(b), b.TempDir()
	s.startFleet(4, 0)
	s.await(s.submitOne(s.customer, root), archived)
	var submitting, archiving time.Duration
	for b.Loop() {
		began := time.Now()
		job := s.submitOne(s.customer, root)
		submitting += time.Since(began)
		status := s.await(job, archived)
		archiving += time.Since(time.UnixMilli(status.EndedMs))
	}
	b.ReportMetric(float64(submitting/storeDelay)/float64(b.N), "trips/submit")
	b.ReportMetric(float64(archiving/storeDelay)/float64(b.N), "trips/end")
}

const storeDelay = 20 * time.Millisecond

func newDistantSite(b *testing.B) *site {
	store := must(s3front.Start(s3front.Options{Dir: filepath.Join(b.TempDir(), "store"), Delay: storeDelay, Counted: func(string) bool { return false }}))
	b.Cleanup(store.Close)
	for _, setting := range s3front.Env {
		name, value, _ := strings.Cut(setting, "=")
		b.Setenv(name, value)
	}
	return newSiteOn(b, clustertest.Binary(b), store.URL())
}

func (s *site) submitOne(c *client.Client, root string) *client.Job {
	text := api.NewSecret()
	input := client.InputOf([][]client.Document{{{Bytes: text[:]}}})
	job := must(client.NewJob(root, input, client.JobOptions{Cap: client.Percent(100), NoCombine: true}))
	must(c.Submit(s.ctx, job, input, nil))
	return job
}
