package placer_test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"capline/internal/base/blob"
	"capline/internal/lab/edgetest"
	"capline/internal/proto/api"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/pki"
	"capline/internal/proto/wire"
	"capline/internal/worker/agent"
	"capline/internal/worker/function"
)

var builtIn = function.BuiltIn(1)

func startFleet(c *edgetest.Cluster, machines int) {
	for m := range machines {
		c.AddMachine(ident.Machine(m+1), agent.Config{Fresh: true})
	}
}

func TestPlacerImportsNothingThatOpensData(t *testing.T) {
	listed, err := exec.Command("go", "list", "-deps", "capline/internal/placer/...").Output()
	if err != nil || !bytes.Contains(listed, []byte("capline/internal/proto/wire\n")) {
		t.Fatalf("go list gave %q, %v", listed, err)
	}
	for _, banned := range []string{"capline/internal/proto/keys", "capline/internal/ledger", "capline/internal/worker/agent", "capline/client"} {
		if bytes.Contains(listed, []byte(banned)) {
			t.Errorf("the placer depends on %s", banned)
		}
	}
}

func TestWaitingMachinesAskNothingUntilAJobOpens(t *testing.T) {
	c := edgetest.Start(t)
	first, second := c.AddPlacer(), c.AddPlacer()
	startFleet(c, 100)
	c.Await("all are parked", func() bool { return first.Metric("machines_waiting")+second.Metric("machines_waiting") == 100 })
	job := c.Upload(3000, 200, nil)
	if asked := c.Ledger.Requests(); asked != 0 {
		t.Fatalf("the shard got %d requests while it had no cards", asked)
	}
	c.Ledger.Open(job)
	job.AwaitResults(builtIn)
	c.Await("all are parked again", func() bool { return first.Metric("machines_waiting")+second.Metric("machines_waiting") == 100 })
}

func TestRecordsOfAnySizeArriveWhole(t *testing.T) {
	c := edgetest.Start(t)
	c.AddPlacer()
	startFleet(c, 2)
	for _, size := range []int{0, 15 << 10, 300 << 10, 6 << 20} { // the last overflows what supply reads at once
		job := c.Upload(5, size, nil)
		c.Ledger.Open(job)
		job.AwaitResults(builtIn)
	}
}

func TestOpenRequestsGoToTheNewLeaderAndDrawOnce(t *testing.T) {
	c := edgetest.Start(t)
	p := c.AddPlacer()
	lost := map[ident.Machine]uint64{} // under the ledger's lock
	c.Ledger.SetFate(func(machine ident.Machine, request *exchange.Request) edgetest.Fate {
		lost[machine] = request.Seq
		return edgetest.LoseAnswer
	})
	job := c.Upload(400, 100, nil)
	c.Ledger.Open(job)
	for m := range 20 {
		c.AddMachine(ident.Machine(m+1), agent.Config{Fresh: true, Cores: 2})
	}
	c.Await("every machine has drawn a first task that it never heard of", func() bool { return job.Dealt() == 20 })
	// A machine that drew again would still find its first tasks, in some later list, so the results alone show nothing.
	c.Ledger.SetFate(func(machine ident.Machine, request *exchange.Request) edgetest.Fate {
		if seq, open := lost[machine]; open && request.Seq != seq {
			t.Errorf("machine %d followed its lost request %d with %d", machine, seq, request.Seq)
		}
		delete(lost, machine)
		return edgetest.Answer
	})
	c.Ledger.Elect()
	job.AwaitResults(builtIn)
	if resent := p.Metric("requests_resent_total"); resent < 20 {
		t.Errorf("the placer sent %v requests again, and left the rest of the 20 to the machines", resent)
	}
}

func TestRequestsThatALeaderTurnsBackAreSentAgain(t *testing.T) {
	c := edgetest.Start(t)
	p := c.AddPlacer()
	turn := 0
	c.Ledger.SetFate(func(ident.Machine, *exchange.Request) edgetest.Fate {
		if turn++; turn%3 != 0 {
			return edgetest.TurnBack
		}
		return edgetest.Answer
	})
	job := c.Upload(100, 100, nil)
	c.Ledger.Open(job)
	startFleet(c, 10)
	job.AwaitResults(builtIn)
	if p.Metric("requests_resent_total") == 0 {
		t.Error("the placer sent nothing again")
	}
}

// A stuckStore never finishes reading one job.
type stuckStore struct {
	blob.Store
	job   string
	stuck atomic.Bool
}

func (s *stuckStore) Get(ctx context.Context, key string) (io.ReadCloser, error) {
	if strings.Contains(key, s.job) {
		s.stuck.Store(true)
		<-ctx.Done()
	}
	return s.Store.Get(ctx, key)
}

func TestASlowStoreHoldsUpOnlyTheMachinesThatNeedIt(t *testing.T) {
	c := edgetest.Start(t)
	slow, quick := c.Upload(4, 100, nil), c.Upload(500, 100, nil)
	store := &stuckStore{Store: c.Blobs, job: slow.ID.String()}
	c.Blobs = store
	p := c.AddPlacer()
	startFleet(c, 5)
	c.Ledger.Open(slow)
	c.Await("a read is stuck", store.stuck.Load)
	c.Ledger.Open(quick)
	quick.AwaitResults(builtIn)
	if p.Metric("inputs_missing_total") != 0 {
		t.Error("the quick job finished only after the stuck read had been given up")
	}
}

func TestCallsAreRelayedWithTheCallersAddress(t *testing.T) {
	c := edgetest.Start(t)
	p := c.AddPlacer()
	c.Await("the placer is linked", func() bool { return p.Metric("ledgers_linked") > 0 })
	client := c.Token().Cluster.CA.Client().HTTP(pki.Placer)
	post := func(address string, body []byte) (int, string) {
		request, _ := http.NewRequest(http.MethodPost, "https://"+address+api.CallPath, bytes.NewReader(body))
		request.Header.Set(api.ClientHeader, "a lie")
		request.Header.Set("Expect", "100-continue")
		reply, err := client.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		defer func() { _ = reply.Body.Close() }()
		text, _ := io.ReadAll(reply.Body)
		return reply.StatusCode, string(text)
	}
	client.Transport.(*http.Transport).ExpectContinueTimeout = 1 << 40
	if status, text := post(p.Address, []byte("sealed")); status != http.StatusOK || text != "127.0.0.1 sealed" {
		t.Errorf("the call gave %d %q", status, text)
	}
	if status, _ := post(p.Address, make([]byte, api.MaxCall+1)); status != http.StatusRequestEntityTooLarge {
		t.Errorf("an oversized call gave %d", status)
	}
	nobody := edgetest.Listen()
	defer func() { _ = nobody.Close() }()
	if status, _ := post(c.AddPlacer(nobody.Addr().String()).Address, nil); status != http.StatusServiceUnavailable {
		t.Errorf("a placer with no ledger gave %d", status)
	}
}

func TestAShardHearsOfAClosedConnectionUnlessTheMachineHasAnother(t *testing.T) {
	c := edgetest.Start(t)
	p := c.AddPlacer()
	c.Await("the placer is linked", func() bool { return p.Metric("ledgers_linked") == 2 })
	c.Ledger.Open(c.Upload(100, 100, nil))
	forged := letter(edgetest.Shard, make([]byte, 80), wire.Bid{})
	for _, frames := range [][]byte{
		slices.Concat(hello(1), wire.KindElsewhere.Append(nil), ask(1, 1)),
		slices.Concat(hello(2), forged),
		slices.Concat(hello(3), ask(3, 1)),
	} {
		conn := c.Dial(p.Address)
		write(t, conn, frames)
		firstAnswer(t, conn)
		c.Await("any bid has been dealt to", func() bool { return p.Metric("machines_waiting") == 0 })
		_ = conn.NetConn().Close()
		c.Await("the placer has noticed", func() bool { return p.Metric("machines") == 0 })
	}
	c.Await("the shard has heard", func() bool { return slices.Contains(c.Ledger.Gone(), 3) })
	if gone := c.Ledger.Gone(); len(gone) != 1 {
		t.Errorf("it heard of %v", gone)
	}
}

func TestAPlacerThatHadNoLedgerTellsOfThatWaitThoughNoRequestOutlastedIt(t *testing.T) {
	c := edgetest.Start(t)
	p := c.AddPlacer()
	c.Await("the placer is linked", func() bool { return p.Metric("ledgers_linked") == 2 })
	thaw := c.Ledger.Freeze()
	c.Await("the placer is cut off", func() bool { return p.Metric("ledgers_linked") == 0 })
	time.Sleep(2 * time.Second)
	thaw()
	c.Await("the ledger hears of the wait", func() bool { return c.Ledger.LongestDelay() > time.Second })
}

func TestAWorkerOfAnEarlierReleaseIsToldToUpgrade(t *testing.T) {
	c := edgetest.Start(t)
	address := c.AddPlacer().Address
	for _, protocol := range []string{"capline-machine/2", "capline-machine/3", "capline-machine/4"} {
		conn, err := c.Token().Cluster.CA.Client().Dial(t.Context(), address, pki.Placer, protocol)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = conn.Close() })
		write(t, conn, hello(1))
		if got, _ := io.ReadAll(conn); !bytes.Equal(got, []byte{0, 0, 0, 1, 21}) {
			t.Errorf("one of %s was sent %x", protocol, got)
		}
	}
}
