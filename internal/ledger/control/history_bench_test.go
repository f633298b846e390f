package control_test

import (
	"io"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"capline/client"
	"capline/internal/lab/clustertest"
	"capline/internal/proto/api"
	"capline/internal/proto/layout"
)

// BenchmarkManyJobs times a scrape while 1,400 jobs are open, and their list once they have ended, before and after a merge.
func BenchmarkManyJobs(b *testing.B) {
	const jobs, customers, owners = 1400, 100, 300
	s := newSite(b, clustertest.Binary(b))
	var submitting sync.WaitGroup
	for _, invitation := range s.invite(api.Customer, ownerNames(customers)...) {
		c, root := s.connect(invitation.Token.Encode()), b.TempDir()
		submitting.Go(func() {
			for range jobs / customers {
				s.submitOne(c, root)
			}
		})
	}
	submitting.Wait()
	b.Run("scrape", func(b *testing.B) {
		for leader := clustertest.Leader(b, s.Cluster, layout.Directory); b.Loop(); {
			response := must(http.Get("http://" + leader.MetricsAddr + "/metrics"))
			must(io.Copy(io.Discard, response.Body))
			s.check(response.Body.Close())
		}
	})
	s.startFleet(owners, 0)
	list := func() []client.JobStatus { return must(s.operator.Jobs(s.ctx)) }
	for slices.ContainsFunc(list(), func(j client.JobStatus) bool { return !j.Archived }) {
		time.Sleep(time.Second)
	}
	b.Run("list", func(b *testing.B) {
		for b.Loop() {
			list()
		}
	})
	b.Run("merge-and-list", func(b *testing.B) {
		for names := ownerNames(owners); b.Loop(); names = append(names[2:], names[:2]...) {
			must(s.operator.Merge(s.ctx, names[:2]...))
			list()
		}
	})
}
