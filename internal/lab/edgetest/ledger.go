package edgetest

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net/http"
	"sync"
	"time"

	"capline/internal/base/must"
	"capline/internal/proto/api"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/keys"
	"capline/internal/proto/pki"
	"capline/internal/proto/rollcall"
	"capline/internal/proto/wire"
)

// Shard is the stand-in's only shard.
const Shard ident.Shard = 1

// A Fate is what the ledger does with a request.
type Fate int

// The fates.
const (
	Answer Fate = iota
	// LoseAnswer applies the request and says nothing, as a leader that freezes after a commit does.
	LoseAnswer
	// TurnBack answers wire.Retry.
	TurnBack
)

// A Ledger stands in for the ledger. Its nodes share one state, and the first leads until Elect.
type Ledger struct {
	addresses []string

	mu       sync.Mutex
	links    map[*wire.Sender]int // to the number of the node
	term     uint64
	job      *Job
	machines map[ident.Machine]*account
	fate     func(ident.Machine, *exchange.Request) Fate
	bar      exchange.Bar
	requests int
}

type account struct {
	channel keys.Channel
	spent   uint64
	job     *Job
	hand    []uint32
}

func startLedger(c *Cluster) *Ledger {
	l := &Ledger{links: map[*wire.Sender]int{}, machines: map[ident.Machine]*account{}}
	for node := range 2 {
		listener := Listen()
		l.addresses = append(l.addresses, listener.Addr().String())
		mux := http.NewServeMux()
		mux.HandleFunc("/", echo)
		mux.Handle(rollcall.Path, rollcall.Handler())
		server := pki.Server{
			Credential: must.Get(c.authority.Credential(pki.Ledger)), AskCertificates: true, Logger: silent, HTTP: mux,
			Protocols: map[string]pki.Protocol{wire.LinkProtocol: {Role: pki.Placer, Serve: func(conn *tls.Conn) { l.serve(conn, node) }}},
		}
		c.spawn(func(ctx context.Context) { _ = server.Serve(ctx, listener) })
	}
	c.spawn(l.pulse)
	return l
}

// echo answers a relayed call with the caller's address and the call itself.
func echo(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	_, _ = w.Write(append([]byte(r.Header.Get(api.ClientHeader)+" "), body...))
}

func (l *Ledger) lock() (unlock func()) {
	l.mu.Lock()
	return l.mu.Unlock
}

// Open starts dealing a job, in place of the last.
func (l *Ledger) Open(j *Job) {
	defer l.lock()()
	l.job = j
	l.announce()
}

// Elect makes the other node the leader. The old one never says that it has stepped down.
func (l *Ledger) Elect() {
	defer l.lock()()
	l.term++
	l.announce()
}

// SetFate decides, under the ledger's lock, what becomes of each request from now on. Nil answers all.
func (l *Ledger) SetFate(fate func(ident.Machine, *exchange.Request) Fate) {
	defer l.lock()()
	l.fate = fate
}

// SetBar sets what heartbeats are told.
func (l *Ledger) SetBar(bar exchange.Bar) {
	defer l.lock()()
	l.bar = bar
}

// Requests counts the requests that the shard has been sent.
func (l *Ledger) Requests() int {
	defer l.lock()()
	return l.requests
}

func (l *Ledger) leads(node int) bool { return node == int(l.term%2) }

func (l *Ledger) announce() {
	offer := wire.Bulletin{Shard: Shard, Term: l.term, Leading: true}
	if l.job != nil {
		offer.Offer.Cards, offer.Offer.Weight = uint64(l.job.groups-l.job.dealt), 1
	}
	frames := offer.Append((&wire.Bulletin{Term: l.term, Leading: true}).Append(nil))
	for link, node := range l.links {
		if l.leads(node) {
			link.Send(frames)
		}
	}
}

func (l *Ledger) pulse(ctx context.Context) {
	for ticks := time.Tick(wire.PulseEvery / 8); ctx.Err() == nil; <-ticks {
		l.mu.Lock()
		for link := range l.links {
			link.Send((&wire.Pulse{Placers: uint32(len(l.links) / 2), Ledgers: l.addresses}).Append(nil))
		}
		l.announce()
		l.mu.Unlock()
	}
}

func (l *Ledger) serve(conn *tls.Conn, node int) {
	link := wire.NewSender(conn)
	defer link.Close()
	l.mu.Lock()
	l.links[link] = node
	l.announce()
	l.mu.Unlock()
	defer func() {
		defer l.lock()()
		delete(l.links, link)
	}()
	for frames := wire.NewReader(conn, wire.LinkBuffer, wire.MaxRequestFrame); ; {
		batch, err := frames.Next()
		if err != nil {
			return
		}
		for kind, body := range batch.All() {
			var forward wire.Forward
			if kind == wire.KindForward && forward.Decode(body) == nil {
				link.Send(l.judge(&forward, node))
			}
		}
	}
}

// judge returns the verdict's frame, or nothing.
func (l *Ledger) judge(f *wire.Forward, node int) []byte {
	defer l.lock()()
	if !l.leads(node) {
		return nil
	}
	m := l.machines[f.Machine]
	if m == nil {
		m = &account{channel: Secret(f.Machine).Channel()}
		l.machines[f.Machine] = m
	}
	verdict, request := wire.Verdict{ID: f.ID}, exchange.Request{}
	plaintext, err := m.channel.OpenRequest(nil, f.Shard, f.Sealed)
	if err != nil || f.Shard != 0 && request.Decode(plaintext) != nil {
		verdict.Status = wire.Refused
		return verdict.Append(nil)
	}
	reply := exchange.BeatReply{Bar: l.bar}.Append(nil)
	if f.Shard != 0 {
		fate := Answer
		if l.requests++; l.fate != nil {
			fate = l.fate(f.Machine, &request)
		}
		if fate == TurnBack {
			verdict.Status = wire.Retry
			return verdict.Append(nil)
		}
		verdict.Again = request.Seq <= m.spent
		if l.apply(m, &request, f.NoDraw); fate == LoseAnswer {
			return nil
		}
		reply = m.reply(&verdict)
	}
	verdict.Sealed = m.channel.SealReply(nil, keys.ReceiptOf(f.Sealed), reply)
	return verdict.Append(nil)
}

func (l *Ledger) apply(m *account, request *exchange.Request, noDraw bool) {
	if request.Seq <= m.spent {
		return
	}
	for _, report := range request.Reports {
		report.Sealed = bytes.Clone(report.Sealed)
		m.job.reports[report.Task] = report
	}
	j := l.job
	m.spent, m.job, m.hand = request.Seq, j, nil
	for !noDraw && j != nil && j.dealt < j.groups && len(m.hand) < min(j.Hand, int(request.Want)) {
		m.hand = append(m.hand, j.dealt)
		if j.dealt++; j.dealt == j.groups {
			l.announce()
		}
	}
}

func (m *account) reply(verdict *wire.Verdict) []byte {
	reply := exchange.Reply{Seq: m.spent}
	for _, group := range m.hand {
		reply.Job, reply.Function = m.job.ID, m.job.Function
		reply.Grants = append(reply.Grants, exchange.Grant{Task: ident.GroupTask(group), Key: m.job.keys.Group(group)})
		verdict.Grants, verdict.Groups, verdict.Job, verdict.Manifest = uint8(len(m.hand)), m.hand, m.job.ID, m.job.manifest
	}
	return reply.Append(nil)
}
