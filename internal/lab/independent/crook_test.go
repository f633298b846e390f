package independent

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/tls"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"capline/internal/base/blob"
	"capline/internal/base/codec"
	"capline/internal/placer/supply"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/pki"
	"capline/internal/proto/wire"
	"capline/internal/worker/agent"
	"capline/internal/worker/function"
)

// forgedDocuments are what the crook and its accomplice want a group to seem to hold.
// There are as many as its input MAC says, so that the length of their result gives nothing away.
func (c *crook) forgedDocuments(group uint32) [][]byte {
	return slices.Repeat([][]byte{[]byte("nothing to see")}, c.job.Documents[group])
}

func (c *crook) forgedResult(group uint32) []byte {
	result, err := function.BuiltIn(0).Run(c.ctx, c.forgedDocuments(group))
	c.ok(err)
	return result
}

// A crook is a dishonest placer. It has a real placer's config, the blob store, and whatever its accomplice,
// an owner, is dealt. It plays a trick on some messages and passes the rest, so that the job can finish.
type crook struct {
	*recorder
	ctx        context.Context
	addr       string
	links      []*link
	supply     *supply.Supply
	honest     *http.Client
	accomplice owner
	// scapegoat never runs a machine, so any charge to it was shifted.
	scapegoat owner
	// job is the one that is run, and is set before any machine starts.
	job *Job

	mu    sync.Mutex
	dice  *rand.Rand
	shard ident.Shard
	// seen is every byte that passed through, and answers every request that a ledger answered.
	seen    []byte
	answers []answered
	// bids are every machine's, and deals the answers with keys that it was sent.
	bids    map[ident.Machine][][]byte
	deals   map[ident.Machine][]wire.Answer
	calls   [][]byte
	replies [][]byte
	stolen  map[uint32][32]byte
	played  map[string]int
}

type answered struct {
	Span
	forward wire.Forward
	verdict wire.Verdict
}

func startCrook(ctx context.Context, r *recorder, accomplice, scapegoat owner) *crook {
	credential, config := r.placerCredential()
	store, err := blob.Open(config.Blobs)
	must(r.t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(r.t, err)
	quiet := slog.New(slog.DiscardHandler)
	c := &crook{
		recorder: r, ctx: ctx, addr: listener.Addr().String(), links: r.dialLedgers(ctx, credential),
		supply: supply.New(store, supply.Options{Log: quiet}), honest: config.Root.Client().HTTP(pki.Placer),
		accomplice: accomplice, scapegoat: scapegoat, dice: r.dice(20), stolen: map[uint32][32]byte{}, played: map[string]int{},
		bids: map[ident.Machine][][]byte{}, deals: map[ident.Machine][]wire.Answer{},
	}
	server := pki.Server{Credential: credential, HTTP: c, Logger: quiet, Protocols: map[string]pki.Protocol{wire.MachineProtocol: {Serve: c.serveMachine}}}
	go func() { _ = server.Serve(ctx, listener) }()
	return c
}

func (c *crook) locked(do func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	do()
}

// plays decides whether to play a trick, one time in odds.
func (c *crook) plays(trick string, odds int) (yes bool) {
	c.locked(func() {
		if yes = c.dice.IntN(odds) == 0; yes {
			c.played[trick]++
		}
	})
	return yes
}

func anyOf[T any](c *crook, list *[]T) (item T) {
	c.locked(func() {
		if len(*list) > 0 {
			item = (*list)[c.dice.IntN(len(*list))]
		}
	})
	return item
}

func (c *crook) flipBit(data []byte) []byte {
	if data = slices.Clone(data); len(data) > 0 {
		c.locked(func() { data[c.dice.IntN(len(data))] ^= 1 << c.dice.IntN(8) })
	}
	return data
}

// forward tries the ledgers in turn until one gives a verdict.
func (c *crook) forward(f wire.Forward) wire.Verdict {
	for sent := c.now(); c.ctx.Err() == nil; sleep(c.ctx, 10*time.Millisecond) {
		for _, l := range c.links {
			if verdict := l.ask(f); verdict.Status != wire.Retry {
				c.locked(func() {
					if c.seen = verdict.Append(f.Append(c.seen)); len(verdict.Sealed) > 0 && f.Shard != 0 {
						c.answers = append(c.answers, answered{c.since(sent), f, verdict})
					}
				})
				return verdict
			}
		}
	}
	return wire.Verdict{Status: wire.Retry}
}

func (c *crook) serveMachine(conn *tls.Conn) {
	defer conn.Close()
	var hello wire.Hello
	var listed []wire.VerdictPart
	for in := wire.NewReader(conn, wire.LinkBuffer, wire.MaxRequestFrame); ; {
		frames, err := in.Next()
		if err != nil {
			return
		}
		var out []byte
		for kind, body := range frames.All() {
			var request wire.Request
			var fetch wire.Fetch
			switch {
			case kind == wire.KindHello && hello.Decode(body) == nil:
				out = (&wire.Notice{Serving: true}).Append(out)
			case kind == wire.KindRequest && request.Decode(slices.Clone(body)) == nil:
				out = c.serve(out, hello, request, &listed)
			case kind == wire.KindFetch && fetch.Decode(body) == nil && len(listed) > 0:
				for _, rest := range fetch.Records {
					out = c.deliver(out, hello, fetch.Shard, listed[0], rest.Group)
				}
			case kind == wire.KindPing:
				out = (&wire.Notice{Serving: true}).Append(out)
			}
		}
		if _, err := conn.Write(out); err != nil {
			return
		}
	}
}

func (c *crook) deliver(out []byte, to wire.Hello, shard ident.Shard, part wire.VerdictPart, group uint32) []byte {
	record := c.input(part, group, to.Enrollment == c.accomplice.Enrollment)
	return (&wire.Piece{Shard: shard, Job: part.Job, Item: group, Size: uint32(len(record)), Data: record}).Append(out)
}

// input is what the crook gives a machine as a group's record.
func (c *crook) input(part wire.VerdictPart, group uint32, toAccomplice bool) []byte {
	var key [32]byte
	var known bool
	c.locked(func() { key, known = c.stolen[group] })
	record := c.record(part, group)
	switch {
	case toAccomplice || record == nil:
	case known && c.plays("forge an input under its true key", 2):
		return c.forge(key, group, record)
	case c.plays("swap an input", 40):
		return c.record(part, group^1)
	case c.plays("alter an input", 40):
		return c.flipBit(record)
	}
	return record
}

func (c *crook) record(part wire.VerdictPart, group uint32) []byte {
	framed, err := c.supply.Complete(c.ctx, nil, supply.NewBatch(supply.Job{ID: part.Job, Manifest: part.Manifest}, []uint32{group}))
	if err != nil {
		return nil
	}
	c.locked(func() { c.seen = append(c.seen, framed...) })
	reader := codec.NewReader(framed)
	return reader.Bytes(wire.MaxInput)
}

// forge seals false documents under a group's own key, and gives them the customer's input MAC from the true record.
func (c *crook) forge(key [32]byte, group uint32, record []byte) []byte {
	const inputMACSize = 16
	plain, err1 := function.AppendGroup(nil, c.forgedDocuments(group))
	block, err2 := aes.NewCipher(key[:])
	gcm, err3 := cipher.NewGCMWithRandomNonce(block)
	if !c.ok(err1) || !c.ok(err2) || !c.ok(err3) {
		return nil
	}
	return append(gcm.Seal(nil, nil, plain, nil), record[len(record)-inputMACSize:]...)
}

// conspire makes a machine of the accomplice's hand its keys to the crook, and report the result of the forgery.
func (c *crook) conspire(hooks *agent.Hooks) {
	note := hooks.Granted
	hooks.Granted = func(asked time.Time, id ident.Job, grants []exchange.Grant) {
		note(asked, id, grants)
		for _, grant := range grants {
			if !grant.Task.IsCombine() {
				c.locked(func() { c.stolen[grant.Task.Index()] = grant.Key })
			}
		}
	}
	hooks.Attempt = func(_ context.Context, _ ident.Job, task ident.Task, run func() ([]byte, exchange.Failure)) ([]byte, exchange.Failure, bool) {
		if !task.IsCombine() {
			return c.forgedResult(task.Index()), exchange.NoFailure, true
		}
		result, failure := run()
		return result, failure, true
	}
}
