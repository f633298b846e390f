package ledger

import (
	"net/http"
	"sync/atomic"

	"capline/internal/ledger/mesh"
	"capline/internal/proto/pki"
)

// logConfigCalls logs the calls of commands that hold a ledger's config. They have a ledger's rights, and no account.
// `cluster status --wait` asks for the report four times a second, so a run of those on one connection gets one line.
func (n *node) logConfigCalls(next http.Handler) http.Handler {
	var lastSurveyor atomic.Value
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if pki.PeerRole(r.TLS) == pki.Ledger && !mesh.FromLedger(r) {
			var previous any
			if r.URL.Path == mesh.ReportPath {
				previous = lastSurveyor.Swap(r.RemoteAddr)
			}
			if previous != r.RemoteAddr {
				n.log.Info("call with a ledger's config", "call", r.URL.Path, "from", r.RemoteAddr)
			}
		}
		next.ServeHTTP(w, r)
	})
}
