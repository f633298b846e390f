package agent_test

import (
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"capline/internal/lab/edgetest"
	"capline/internal/lab/functiontest"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/worker/agent"
)

// A thinLink is a machine's connection, which reads at a rate and breaks after so many bytes, if they are set.
// The kernel's buffers stand for a relay that takes all that a placer sends.
type thinLink struct {
	net.Conn
	rate, breaksAfter, read int
	total                   *atomic.Int64
}

func (l *thinLink) Read(p []byte) (int, error) {
	if l.breaksAfter > 0 && l.read >= l.breaksAfter {
		return 0, io.ErrUnexpectedEOF
	}
	n, err := l.Conn.Read(p[:min(len(p), 1500)])
	if l.read += n; l.rate > 0 {
		time.Sleep(time.Duration(n) * time.Second / time.Duration(l.rate))
	}
	l.total.Add(int64(n))
	return n, err
}

// over returns a machine's config for links like this one, and its counts of connections and bytes.
func over(like thinLink) (_ agent.Config, dials, bytes *atomic.Int64) {
	dials, bytes = new(atomic.Int64), new(atomic.Int64)
	return agent.Config{Fresh: true, Hooks: agent.Hooks{WrapConn: func(conn net.Conn) net.Conn {
		dials.Add(1)
		link := like
		link.Conn, link.total = conn, bytes
		return &link
	}}}, dials, bytes
}

func TestAMachineOnASlowLinkStaysAndIsHeardWhileItFetchesEachRecordOnce(t *testing.T) {
	const size = 480 << 10 // 30 s at 128 kbit/s
	c, job := uploadJob(t, 1, size)
	c.AddPlacer()
	config, dials, bytes := over(thinLink{rate: 16 << 10})
	m := c.AddMachine(1, config)
	c.Await("it is idle", func() bool { return m.Stats().State == agent.Idle })
	dials.Store(0)
	var still atomic.Int32
	c.Ledger.SetFate(func(_ ident.Machine, request *exchange.Request) edgetest.Fate {
		if request.Want == 0 && len(request.Reports) == 0 {
			still.Add(1)
		}
		return edgetest.Answer
	})
	c.Ledger.Open(job)
	job.AwaitResults(builtIn)
	if dials.Load() > 0 || bytes.Load() > size*11/10 || still.Load() < 3 {
		t.Errorf("it dialled %d times more, read %d bytes for %d, and said %d times that it was there", dials.Load(), bytes.Load(), size, still.Load())
	}
}

func TestASlowLinkTakesOnlyWhatItCanSoonStart(t *testing.T) {
	c, job := uploadJob(t, 8, 480<<10) // over 7 s each
	job.Held = exchange.MaxHeld
	c.Ledger.Open(job)
	config, _, _ := over(thinLink{rate: 64 << 10})
	config.Cores = 8
	c.AddMachine(1, config)
	c.Await("there is a result", func() bool { return job.Reported(exchange.NoFailure) > 0 })
	if job.Dealt() > 4 {
		t.Errorf("it has taken %d tasks", job.Dealt())
	}
}

func TestARecordAndAModuleResumeWhereTheConnectionBroke(t *testing.T) {
	t.Parallel()
	const size = 2 << 20
	c, wasm := edgetest.Start(t), functiontest.Example(t)
	c.AddPlacer()
	job := c.Upload(1, size, wasm)
	c.Ledger.Open(job)
	config, dials, bytes := over(thinLink{breaksAfter: 1 << 20}) // too soon for either to come whole
	c.AddMachine(1, config)
	c.Await("there is a result", func() bool { return job.Reported(exchange.NoFailure) == 1 })
	if whole := int64(size + len(wasm)); dials.Load() < 4 || bytes.Load() > whole*14/10 {
		t.Errorf("%d connections read %d bytes for %d", dials.Load(), bytes.Load(), whole)
	}
}

func TestInputComesNoFasterThanTheVolunteerAllows(t *testing.T) {
	const rate, groups, size = 200 << 10, 20, 50 << 10
	c, job := uploadJob(t, groups, size)
	if _, err := agent.New(c.Identity(1), agent.Config{DownloadRate: 1}); err == nil {
		t.Error("a rate of one byte a second is accepted")
	}
	c.Ledger.Open(job)
	began := time.Now()
	c.AddMachine(1, agent.Config{Cores: 4, DownloadRate: rate})
	job.AwaitResults(builtIn)
	if took, least := time.Since(began), (groups*size/rate-2)*time.Second; took < least {
		t.Errorf("it took %v, and the limit allows no less than %v", took, least)
	}
}

func TestAMachineTriesANamesSecondAddressWhenTheFirstHangs(t *testing.T) {
	c, job := startJob(t, 4)
	hung := edgetest.Listen()
	defer func() { _ = hung.Close() }()
	c.AddMachine(1, agent.SharingAName(agent.Config{Placers: []string{hung.Addr().String()}}, c.Token().Addrs[0]))
	job.AwaitResults(builtIn)
}
