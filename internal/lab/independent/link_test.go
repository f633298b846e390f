package independent

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"capline/internal/ledger/setup"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/keys"
	"capline/internal/proto/pki"
	"capline/internal/proto/wire"
	"capline/internal/worker/agent"
)

// placerCredential gets a certificate with nothing but what a placer's config holds.
func (r *recorder) placerCredential() (*pki.Credential, setup.PlacerConfig) {
	config, err := setup.LoadPlacer(r.cluster.Placers[0].Config)
	must(r.t, err)
	credential, err := pki.PlacerCredential(r.ctx, config.Root, config.Token, func() []string { return config.Ledgers })
	must(r.t, err)
	return credential, config
}

// A link speaks to one ledger as a placer does, whether or not that ledger leads anything.
type link struct {
	mu      sync.Mutex
	out     *wire.Sender
	lastID  uint64
	waiting map[uint64]chan wire.Verdict
}

// dialLedgers keeps a link to each ledger, until ctx ends.
func (r *recorder) dialLedgers(ctx context.Context, credential *pki.Credential) (links []*link) {
	for _, ledger := range r.cluster.Ledgers {
		l := &link{waiting: map[uint64]chan wire.Verdict{}}
		links = append(links, l)
		go func() {
			for l.serve(ctx, credential, ledger.Addr); sleep(ctx, 100*time.Millisecond); {
				l.serve(ctx, credential, ledger.Addr)
			}
		}()
	}
	return links
}

func (l *link) serve(ctx context.Context, credential *pki.Credential, addr string) {
	conn, err := credential.Client().Dial(ctx, addr, pki.Ledger, wire.LinkProtocol)
	if err != nil {
		return
	}
	out := wire.NewSender(conn)
	defer out.Close()
	defer context.AfterFunc(ctx, out.Close)()
	l.attach(out)
	defer l.attach(nil)
	for in := wire.NewReader(conn, wire.LinkBuffer, wire.MaxReplyFrame); ; {
		frames, err := in.Next()
		if err != nil {
			return
		}
		for kind, body := range frames.All() {
			if verdict := (wire.Verdict{}); kind == wire.KindVerdict && verdict.Decode(slices.Clone(body)) == nil {
				l.mu.Lock()
				l.waiting[verdict.ID] <- verdict
				delete(l.waiting, verdict.ID)
				l.mu.Unlock()
			} else if kind == wire.KindPulse {
				out.Send(new(wire.Ping).Append(nil))
			}
		}
	}
}

func (l *link) attach(out *wire.Sender) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, waiter := range l.waiting {
		waiter <- wire.Verdict{Status: wire.Retry}
	}
	clear(l.waiting)
	l.out = out
}

// tell sends a message that has no answer, if the link is up.
func (l *link) tell(message wire.Message) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.out != nil {
		l.out.Send(message.Append(nil))
	}
}

// ask forwards one request. Its verdict is Retry if the link is down or breaks.
func (l *link) ask(forward wire.Forward) wire.Verdict {
	verdict := make(chan wire.Verdict, 1)
	l.mu.Lock()
	if l.lastID++; l.out == nil {
		verdict <- wire.Verdict{Status: wire.Retry}
	} else {
		forward.ID, l.waiting[l.lastID] = l.lastID, verdict
		l.out.Send(forward.Append(nil))
	}
	l.mu.Unlock()
	return <-verdict
}

func channelOf(machine agent.Identity) keys.Channel {
	return keys.MachineSecret(machine.Secret).Channel()
}

// openReply opens a verdict as a machine would. With no letter it is to a bid, whose receipt comes first.
func openReply(machine agent.Identity, request []byte, verdict wire.Verdict) (reply exchange.Reply, err error) {
	if len(request) == 0 {
		request, verdict.Sealed = verdict.Sealed, verdict.Sealed[len(keys.Receipt{}):]
	}
	plain, err := channelOf(machine).OpenReply(nil, keys.ReceiptOf(request), verdict.Sealed)
	if err == nil {
		err = reply.Decode(plain)
	}
	return reply, err
}

// anyTaken is what a dishonest placer may say is used up of a bid.
func anyTaken(dice *rand.Rand) uint8 { return []uint8{0, 0, 0, 1, 1, 2, 3, 4, 65, 255}[dice.IntN(10)] }

// openRequest gives the zero request for none.
func (r *recorder) openRequest(machine agent.Identity, shard ident.Shard, sealed []byte) (request exchange.Request) {
	if len(sealed) > 0 {
		plain, err := channelOf(machine).OpenRequest(nil, shard, sealed)
		_ = r.ok(err) && r.ok(request.Decode(plain))
	}
	return request
}

// noteTurn opens a request and its reply with the machine's secret, and records them.
func (r *recorder) noteTurn(machine agent.Identity, when Span, f wire.Forward, verdict wire.Verdict) (Turn, exchange.Reply) {
	letter, bid := r.openRequest(machine, f.Shard, f.Letter), r.openRequest(machine, wire.AnyShard, f.Bid)
	reply, err := openReply(machine, f.Letter, verdict)
	r.ok(err)
	turn := Turn{
		Span: when, Machine: machine.Machine, Shard: f.Shard, HasLetter: len(f.Letter) > 0, Letter: letter.Seq, Bid: bid.Seq,
		Taken: int(f.Taken), Rejected: reply.Again && len(letter.Reports) > 0, Held: int(reply.Held), Spent: reply.Seq,
	}
	if len(f.Bid) > 0 {
		turn.Room = int(bid.Want) + 1
	}
	for _, part := range reply.Parts {
		if !reply.Again {
			turn.Drawn += len(part.Grants)
			continue
		}
		for _, grant := range part.Grants {
			switch named := slices.Contains(letter.Missed, exchange.Name{Job: part.Job, Task: grant.Task}); {
			case named && grant.Kept:
				turn.Withheld++
			case named:
				turn.Named++
			case !grant.Kept || grant.Key != [32]byte{} || len(grant.Inputs) > 0:
				turn.Unnamed++
			}
		}
	}
	r.write(func(h *History) { h.Turns = append(h.Turns, turn) })
	return turn, reply
}
