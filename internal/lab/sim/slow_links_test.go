package sim

import (
	"crypto/rand"
	"flag"
	"fmt"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/proto/api"
	"capline/internal/worker/agent"
)

// slowLink makes the link between two hosts a hundred times slower, both ways.
func (w *world) slowLink(a, b *host) (undo func()) {
	return w.network.impose(func(count int) {
		for _, way := range [][2]*host{{a, b}, {b, a}} {
			if w.network.slowWays[way] = time.Now(); count < 0 {
				delete(w.network.slowWays, way)
			}
		}
	})
}

var everyLink = flag.Bool("every-link", false, "slow each link between servers in turn, and not only those of the ledger that leads the directory")

func TestAnyOneSlowLinkBetweenServersCostsOnlyTime(t *testing.T) {
	t.Parallel()
	names := []string{"ledger1", "ledger2", "ledger3", "placer1", "placer2", "store"}
	for i, a := range names {
		for k := i + 1; k < len(names); k++ {
			if i > 0 && !*everyLink && os.Getenv(sceneVariable) == "" {
				return
			}
			t.Run(a+"-"+names[k], func(t *testing.T) {
				waitsCostOnlyTime(t, 121, func(w *world) func() {
					hosts := []*host{w.ledgers[0].host, w.ledgers[1].host, w.ledgers[2].host, w.placers[0].host, w.placers[1].host, storeHost}
					return w.slowLink(hosts[i], hosts[k])
				})
			})
		}
	}
}

// A countedConn adds up what it has read.
type countedConn struct {
	net.Conn

	read *atomic.Int64
}

func (c countedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.read.Add(int64(n))
	return n, err
}

func TestARecordStopsOnItsWayWhenItsJobEnds(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		var read atomic.Int64
		w.volunteerWith(2, agent.Hooks{WrapConn: func(conn net.Conn) net.Conn { return countedConn{conn, &read} }})
		w.slowDown("machine", 2)
		var text []byte
		for len(text) < 2<<20 {
			text = fmt.Append(text, api.NewSecret().Hash())
		}
		input := client.InputOf([][]client.Document{{{ID: "long", Bytes: text}}})
		j := must.Get(client.NewJob(w.newFolder(), input, client.JobOptions{Cap: client.Percent(100), NoCombine: true}))
		must.Get(w.customer.Submit(w.ctx, j, input, nil))
		time.Sleep(20 * time.Second)
		must.Get(w.customer.Cancel(w.ctx, j.ID()))
		read.Store(0)
		if time.Sleep(3 * time.Minute); read.Load() > 1<<19 {
			w.failf("machines got %d bytes of a cancelled job", read.Load())
		}
	})
}

// Tasks are short, and the last cards are dealt just as the store stops answering placers.
func TestAStoreThatIsSuddenlySlowMakesNoCopies(t *testing.T) {
	play(t, 3, func(w *world) {
		var reads atomic.Int64
		w.bucket.watch(func(h *host, a access) {
			if strings.HasPrefix(h.name, "placer") && !a.writes && strings.HasPrefix(a.key, "jobs/") && reads.Add(1) > 31 {
				time.Sleep(9 * time.Second)
			}
		})
		w.open()
		w.volunteer(24)
		docs := make([][]client.Document, 16)
		for i := range docs {
			text := make([]byte, 1<<20+1<<10) // Records of this size are read one by one.
			must.Get(rand.Read(text))
			docs[i] = []client.Document{{ID: fmt.Sprint(i), Bytes: text}}
		}
		input := client.InputOf(docs)
		j := must.Get(client.NewJob(w.newFolder(), input, client.JobOptions{Cap: client.Percent(100), NoCombine: true}))
		must.Get(w.customer.Submit(w.ctx, j, input, nil))
		if status := w.awaitFinished(j); status.Reads > 2*16+1 {
			w.failf("it took %d reads", status.Reads)
		}
	})
}
