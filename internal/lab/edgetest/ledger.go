package edgetest

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"capline/internal/base/must"
	"capline/internal/proto/api"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/keys"
	"capline/internal/proto/layout"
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
	jobs     []*Job
	called   []ident.Enrollment
	gone     []ident.Machine
	machines map[ident.Machine]*account
	fate     func(ident.Machine, *exchange.Request) Fate
	bar      exchange.Bar
	requests int
	// pause is a time.Duration.
	pause atomic.Int64
	// longestDelay is the most that any placer has said that input waits.
	longestDelay time.Duration
}

type account struct {
	channel keys.Channel
	spent   uint64
	held    []holding
}

type holding struct {
	job   *Job
	group uint32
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

// Open starts dealing a job, beside any others. They deal in turn.
func (l *Ledger) Open(j *Job) {
	defer l.lock()()
	l.jobs = append(l.jobs, j)
	l.announce()
}

// Elect makes the other node the leader. The old one never says that it has stepped down.
func (l *Ledger) Elect() {
	defer l.lock()()
	l.term++
	l.announce()
}

// Call lists enrollments in the shard's offer, in place of the last list.
func (l *Ledger) Call(enrollments ...ident.Enrollment) {
	defer l.lock()()
	l.called = enrollments
	l.announce()
}

// Cancel ends a job, whose tasks no machine then holds.
func (l *Ledger) Cancel(j *Job) {
	defer l.lock()()
	l.jobs = slices.DeleteFunc(l.jobs, func(other *Job) bool { return other == j })
	for _, m := range l.machines {
		m.held = slices.DeleteFunc(m.held, func(h holding) bool { return h.job == j })
	}
}

// Gone lists the machines that placers have reported gone.
func (l *Ledger) Gone() []ident.Machine {
	defer l.lock()()
	return slices.Clone(l.gone)
}

// SetFate decides, under the ledger's lock, what becomes of each request from now on. Nil answers all.
func (l *Ledger) SetFate(fate func(ident.Machine, *exchange.Request) Fate) {
	defer l.lock()()
	l.fate = fate
}

// Slow makes each link take so long over every request, one after another.
func (l *Ledger) Slow(each time.Duration) { l.pause.Store(int64(each)) }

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

// Freeze makes every node silent, until thaw.
func (l *Ledger) Freeze() (thaw func()) { return l.lock() }

// LongestDelay returns the most that any placer has said that input waits.
func (l *Ledger) LongestDelay() time.Duration {
	defer l.lock()()
	return l.longestDelay
}

func (l *Ledger) leads(node int) bool { return node == int(l.term%2) }

func (l *Ledger) cards() (cards uint64) {
	for _, j := range l.jobs {
		cards += uint64(j.groups - j.dealt)
	}
	return cards
}

func (l *Ledger) announce() {
	offer := wire.Bulletin{Shard: Shard, Term: l.term, Leading: true, Offer: wire.Offer{Cards: l.cards(), Weight: 1, Called: l.called}}
	for _, j := range l.jobs {
		if j.hasData {
			offer.Offer.Needs = append(offer.Offer.Needs, wire.Need{Job: j.ID, Data: j.Function.Data, Rank: j.Rank})
		}
	}
	slices.SortFunc(offer.Offer.Needs, func(a, b wire.Need) int { return bytes.Compare(a.Job[:], b.Job[:]) })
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
		shards := ident.Shard(layout.ShardsPerNode * len(l.addresses)) // Only the first ever has a leader.
		for link := range l.links {
			link.Send((&wire.Pulse{Placers: uint32(len(l.links) / 2), Shards: shards, Ledgers: l.addresses}).Append(nil))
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
				time.Sleep(time.Duration(l.pause.Load()))
				link.Send(l.judge(&forward, node))
			}
			if ping := new(wire.Ping); kind == wire.KindPing && ping.Decode(body) == nil {
				l.mu.Lock()
				l.longestDelay = max(l.longestDelay, ping.Delay)
				l.mu.Unlock()
			}
			if gone := new(wire.Gone); kind == wire.KindGone && gone.Decode(body) == nil {
				l.mu.Lock()
				l.gone = append(l.gone, gone.Machine)
				l.mu.Unlock()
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
	verdict := wire.Verdict{ID: f.ID}
	if f.Shard == 0 {
		if _, err := m.channel.OpenRequest(nil, 0, f.Letter); err != nil {
			verdict.Status = wire.Refused
		} else {
			verdict.Sealed = m.channel.SealReply(nil, keys.ReceiptOf(f.Letter), exchange.BeatReply{Bar: l.bar}.Append(nil))
		}
		return verdict.Append(nil)
	}
	request, bidSeq, err := m.open(f)
	if err != nil {
		verdict.Status = wire.Refused
		return verdict.Append(nil)
	}
	fate := Answer
	l.requests++
	if l.fate != nil {
		fate = l.fate(f.Machine, &request)
	}
	if fate == TurnBack {
		verdict.Status = wire.Retry
		return verdict.Append(nil)
	}
	switch reply := l.apply(m, &request, bidSeq, len(f.Letter) > 0, &verdict); {
	case fate == LoseAnswer:
		return nil
	case len(f.Letter) > 0:
		verdict.Sealed = m.channel.SealReply(nil, keys.ReceiptOf(f.Letter), reply)
	case verdict.Again || verdict.Grants > 0:
		receipt := keys.ReceiptOf(f.Bid)
		verdict.Sealed = m.channel.SealReply(receipt[:], receipt, reply)
	}
	return verdict.Append(nil)
}

// open makes one request of a letter and what is left of a bid, and returns the last of the bid's numbers that is used up.
func (m *account) open(f *wire.Forward) (request exchange.Request, bidSeq uint64, err error) {
	read := func(into *exchange.Request, shard ident.Shard, sealed []byte) {
		plaintext, unopened := m.channel.OpenRequest(nil, shard, sealed)
		err = errors.Join(err, unopened, into.Decode(plaintext))
	}
	var bid exchange.Request
	if len(f.Bid) > 0 {
		read(&bid, wire.AnyShard, f.Bid)
	}
	if bidSeq = bid.Seq + uint64(f.Taken); len(f.Letter) > 0 {
		read(&request, f.Shard, f.Letter)
	} else {
		request = bid
		request.Seq = bidSeq + 1
	}
	request.Shunned, request.AlsoShunned = bid.Shunned, bid.AlsoShunned
	request.Want, request.Idle = bid.Want-min(bid.Want, f.Taken), bid.Idle-min(bid.Idle, f.Taken)
	if f.NoFresh {
		request.Want, request.Idle = exchange.UrgentRoom, 0
	}
	return request, bidSeq, err
}

// apply fills in the verdict, and returns the reply.
func (l *Ledger) apply(m *account, request *exchange.Request, bidSeq uint64, letter bool, verdict *wire.Verdict) []byte {
	for _, report := range request.Reports {
		if request.Seq <= m.spent && report.Failure != exchange.NoFailure {
			continue // as the kernel does, since it may be a replay
		}
		if i := slices.IndexFunc(m.held, func(h holding) bool { return h.job.ID == report.Job && h.group == report.Task.Index() }); i >= 0 {
			report.Sealed = bytes.Clone(report.Sealed)
			m.held[i].job.reports[report.Task] = report
			m.held = slices.Delete(m.held, i, i+1)
		}
	}
	verdict.Again = request.Seq <= m.spent
	if verdict.Again {
		return m.reply(m.held, request, verdict)
	}
	before := len(m.held)
	for range request.Want {
		l.deal(m, request)
	}
	verdict.Used = uint8(len(m.held) - before)
	switch {
	case verdict.Used > 0:
		m.spent = bidSeq + uint64(verdict.Used)
	case letter:
		m.spent = request.Seq
	}
	switch {
	case l.cards() == 0 && verdict.Used > 0:
		l.announce()
	case l.cards() == 0 && request.Want > 0:
		verdict.Dry = wire.Empty
	case verdict.Used < request.Idle:
		verdict.Dry = wire.Resting
	}
	return m.reply(m.held[before:], request, verdict)
}

// deal gives the machine a group of the first job that has one for it, which then goes last.
func (l *Ledger) deal(m *account, request *exchange.Request) {
	may := func(j *Job) bool {
		if j.hasData && !slices.Contains(request.Data, j.Function.Data.ID()) {
			return false
		}
		return j.dealt < j.groups && len(m.held) < j.Held && (j.Function.IsBuiltIn() || !request.NoModules) && !request.Shuns(j.ID)
	}
	if i := slices.IndexFunc(l.jobs, may); i >= 0 {
		j := l.jobs[i]
		m.held, l.jobs = append(m.held, holding{j, j.dealt}), append(slices.Delete(l.jobs, i, i+1), j)
		j.dealt++
	}
}

func (m *account) reply(granted []holding, request *exchange.Request, verdict *wire.Verdict) []byte {
	reply := exchange.Reply{Seq: m.spent, Shard: Shard, Again: verdict.Again, Held: uint8(len(m.held))}
	verdict.Grants, verdict.Cores = uint8(len(granted)), min(uint16(len(m.held)), request.Cores)
	for _, h := range granted {
		j := h.job
		i := slices.IndexFunc(reply.Parts, func(part exchange.Part) bool { return part.Job == j.ID })
		reply.Prompt = reply.Prompt || j.Prompt
		if i < 0 {
			i, reply.Parts = len(reply.Parts), append(reply.Parts, exchange.Part{Job: j.ID, Input: j.ID, Function: j.Function})
			verdict.Parts = append(verdict.Parts, wire.VerdictPart{Job: j.ID, Input: j.ID, Manifest: j.manifest})
		}
		grant := exchange.Grant{Task: ident.GroupTask(h.group), Key: j.keys.Group(h.group)}
		grant.Kept = verdict.Again && !slices.Contains(request.Missed, exchange.Name{Job: j.ID, Task: grant.Task})
		reply.Parts[i].Grants = append(reply.Parts[i].Grants, grant)
		verdict.Parts[i].Groups = append(verdict.Parts[i].Groups, h.group)
	}
	return reply.Append(nil)
}
