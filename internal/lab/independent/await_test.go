//go:build unix

package independent

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"capline/internal/cli/localcluster"
)

// metric is 0 for a placer that does not answer.
func metric(placer *localcluster.Process, name string) (value float64) {
	reply, err := (&http.Client{Timeout: time.Second}).Get("http://" + placer.MetricsAddr + "/metrics")
	if err != nil {
		return 0
	}
	defer reply.Body.Close()
	page, _ := io.ReadAll(reply.Body)
	_, rest, _ := strings.Cut(string(page), "\ncapline_placer_"+name+" ")
	_, _ = fmt.Sscan(rest, &value)
	return value
}

func (placers servers) total(name string) (sum int) {
	for _, p := range placers {
		sum += int(metric(p, name))
	}
	return sum
}

// logging counts the servers that have logged a line with all of the words.
func (all servers) logging(words ...string) (n int) {
	for _, p := range all {
		log, _ := os.ReadFile(p.LogPath)
		for line := range strings.Lines(string(log)) {
			if !slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(line, word) }) {
				n++
				break
			}
		}
	}
	return n
}

// await logs how long something took to come about, and fails the test if that was over a minute.
func (r *recorder) await(what string, done func() bool) {
	r.t.Helper()
	began := r.now()
	for !done() {
		if !sleep(r.ctx, 50*time.Millisecond) || r.now()-began > time.Minute {
			r.t.Errorf("%v: waited in vain until %s", r.now(), what)
			return
		}
	}
	r.t.Logf("%v: %s after %v", r.now(), what, (r.now() - began).Round(time.Millisecond))
}

// awaitSharing waits until these placers know each other and no other, and have borrowed since.
func (r *recorder) awaitSharing(placers servers) {
	r.t.Helper()
	r.awaitPeers(placers, len(placers)-1)
	r.awaitMore(placers, "borrowed_records_total")
}

func (r *recorder) awaitPeers(placers servers, n int) {
	r.t.Helper()
	r.await(fmt.Sprintf("%d placers have %d peers each", len(placers), n), func() bool {
		return !slices.ContainsFunc(placers, func(p *localcluster.Process) bool { return int(metric(p, "peers")) != n })
	})
}

func (r *recorder) awaitMore(placers servers, name string) {
	r.t.Helper()
	before := placers.total(name)
	r.await(name+" has grown", func() bool { return placers.total(name) > before })
}
