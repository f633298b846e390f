package sim

import (
	"bytes"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"capline/internal/base/must"
	"capline/internal/ledger/escrow"
	"capline/internal/proto/layout"
	"capline/internal/proto/pki"
)

func TestACopyCrossesAVerySlowLineOnce(t *testing.T) {
	play(t, 3, func(w *world) {
		w.found() // for its credentials
		var nodes []layout.Node
		var keepers []*escrow.Store
		var offers atomic.Int32
		for id := range layout.NodeID(3) {
			p := w.visitor("keeper")
			credential := w.credential(p, pki.Ledger)
			keeper := must.Get(escrow.Open(escrow.Config{
				Store: w.storeOf(p), Folders: []string{"kept/"}, Dir: w.newFolder(), Node: id + 1, Client: credential.Client().HTTP(pki.Ledger),
				Ledgers: func() []layout.Node { return nodes }, Replicas: func() int { return 3 }, Logger: w.logger(p),
			}))
			nodes, keepers = append(nodes, layout.Node{ID: id + 1, Addr: p.host.addr.String()}), append(keepers, keeper)
			server := &pki.Server{Credential: credential, HTTP: http.HandlerFunc(func(reply http.ResponseWriter, r *http.Request) {
				if r.Method == http.MethodPut {
					offers.Add(1)
				}
				keeper.Handler().ServeHTTP(reply, r)
			})}
			listener := must.Get(p.listen("tcp", p.host.addr.String()))
			go func() { _ = server.Serve(w.ctx, listener) }()
		}
		w.demand(keepers[0].Delete(w.ctx, "kept/blob"), "connecting")
		w.slowDown("keeper", 1)
		began, content := time.Now(), make([]byte, 20*slowLineRate)
		w.demand(keepers[0].Put(w.ctx, "kept/blob", bytes.NewReader(content), int64(len(content))), "storing a blob")
		took := time.Since(began)
		if time.Sleep(5 * time.Second); offers.Load() != 1 || took > 25*time.Second {
			w.failf("a copy that needs 20 s was sent %d times, and took %v", offers.Load(), took)
		}
	})
}
