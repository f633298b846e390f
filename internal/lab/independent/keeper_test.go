//go:build unix

package independent

import (
	"context"
	"crypto/tls"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"capline/internal/base/blob"
	"capline/internal/base/codec"
	"capline/internal/placer/supply"
	"capline/internal/proto/ident"
	"capline/internal/proto/pki"
	"capline/internal/proto/rollcall"
	"capline/internal/proto/wire"
)

// A conduct is how a keeper answers. It is given the true loan, and returns the bytes to send.
// With no groups, the other placer is only checking that this one answers.
type conduct func(ctx context.Context, groups []uint32, loan wire.Loan) []byte

// A keeper has a placer's config and no machines, and lends input as its conduct says.
type keeper struct {
	addr string
	stop context.CancelFunc
	// links counts the connections that it has had.
	links atomic.Int64

	mu    sync.Mutex
	asked map[ident.Job][]uint32
}

// requests returns the groups that it has been asked for, as often as it was.
func (k *keeper) requests() map[ident.Job][]uint32 {
	k.mu.Lock()
	defer k.mu.Unlock()
	return maps.Clone(k.asked)
}

func (r *recorder) startKeeper(answer conduct) *keeper {
	credential, config := r.placerCredential()
	store, err := blob.Open(config.Blobs)
	must(r.t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(r.t, err)
	ctx, stop := context.WithCancel(r.ctx)
	k, quiet := &keeper{addr: listener.Addr().String(), stop: stop, asked: map[ident.Job][]uint32{}}, slog.New(slog.DiscardHandler)
	cache := supply.New(store, supply.Options{Log: quiet})
	r.t.Cleanup(cache.Close)
	server := pki.Server{Credential: credential, AskCertificates: true, Logger: quiet, Protocols: map[string]pki.Protocol{
		wire.PeerProtocol: {Role: pki.Placer, Serve: func(conn *tls.Conn) { k.lend(ctx, conn, cache, answer) }},
	}}
	go func() { _ = server.Serve(ctx, listener) }()
	go func() {
		for caller := credential.Client().HTTP(pki.Ledger); sleep(ctx, 500*time.Millisecond); {
			for _, ledger := range config.Ledgers {
				_, _ = rollcall.Call(ctx, caller, ledger, netip.MustParseAddrPort(k.addr).Port())
			}
		}
	}()
	return k
}

func (k *keeper) lend(ctx context.Context, conn net.Conn, cache *supply.Supply, answer conduct) {
	k.links.Add(1)
	out := wire.NewSender(conn)
	defer out.Close()
	defer context.AfterFunc(ctx, out.Close)()
	for in := wire.NewReader(conn, wire.LinkBuffer, wire.MaxRequestFrame); ; {
		frames, err := in.Next()
		if err != nil {
			return
		}
		for _, body := range frames.All() {
			var asked wire.Borrow
			if asked.Decode(slices.Clone(body)) != nil {
				return
			}
			if k.mu.Lock(); len(asked.Groups) > 0 {
				k.asked[asked.Job] = append(k.asked[asked.Job], asked.Groups...)
			}
			k.mu.Unlock()
			go func() {
				records, _ := cache.Complete(ctx, nil, supply.NewBatch(supply.Job{ID: asked.Job, Manifest: asked.Manifest}, asked.Groups))
				out.Send(answer(ctx, asked.Groups, wire.Loan{ID: asked.ID, Records: records}))
			}()
		}
	}
}

func delays(loans, checks time.Duration) conduct {
	return func(ctx context.Context, groups []uint32, loan wire.Loan) []byte {
		if len(groups) > 0 {
			sleep(ctx, loans)
		} else {
			sleep(ctx, checks)
		}
		return loan.Append(nil)
	}
}

// forges alters every group whose number is a multiple of step. Some get false ciphertext, which
// the machine notices, and some a false input MAC, which only the ledger does.
func forges(step uint32) conduct {
	return func(_ context.Context, groups []uint32, loan wire.Loan) []byte {
		records := codec.NewReader(loan.Records)
		for _, group := range groups {
			if record := records.Bytes(wire.MaxInput); len(record) > 0 && group%step == 0 {
				record[uint32(len(record))-1-group/step%2*20]++
			}
		}
		return loan.Append(nil)
	}
}

func babbles(_ context.Context, groups []uint32, loan wire.Loan) []byte {
	noise := make([]byte, rand.IntN(300))
	for i := range noise {
		noise[i] = byte(rand.Uint32())
	}
	switch trick := rand.IntN(7); {
	case len(groups) == 0:
	case trick == 0:
		return noise
	case trick == 1:
		loan.Records = noise
	case trick == 2:
		loan.Records = loan.Records[:rand.IntN(len(loan.Records))]
	case trick == 3:
		loan.Records = make([]byte, 2<<20)
	case trick == 4:
		loan.Records = make([]byte, len(groups))
	case trick == 5: // the next loan's answer, ahead of its question
		return (&wire.Loan{ID: loan.ID + 1, Records: loan.Records}).Append(loan.Append(nil))
	default:
		return loan.Append(loan.Append(nil))
	}
	return loan.Append(nil)
}
