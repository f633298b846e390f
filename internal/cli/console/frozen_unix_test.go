//go:build unix

package console

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"syscall"
	"testing"

	"capline/internal/cli/localcluster"
	"capline/internal/lab/clustertest"
	"capline/internal/proto/api"
)

func TestTheOtherPlacerServesEveryLoginWhileOneIsFrozen(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{})
	token := ok(api.ParseToken(cluster.CustomerToken))(t)
	server := httptest.NewServer(New(Config{Cluster: token.Cluster, Placers: token.Addrs, Logger: slog.New(slog.DiscardHandler)}))
	defer server.Close()
	s := &scene{url: server.URL}
	// One of the two has the console's open connections when it freezes.
	for _, placer := range cluster.Placers {
		ok(0, placer.Signal(syscall.SIGSTOP))(t)
		for range 8 {
			if got := s.visit(t).logIn(cluster.CustomerToken); got.status != http.StatusOK || got.path != "/" {
				t.Errorf("a login ended at %s with %d", got.path, got.status)
			}
		}
		ok(0, placer.Signal(syscall.SIGCONT))(t)
	}
}
