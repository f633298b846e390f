package placer

import (
	"context"
	"crypto/ed25519"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"capline/internal/proto/api/ticket"
	"capline/internal/proto/rollcall"
)

func TestAPlacerWhoseClockIsAheadJudgesTicketsByALedgers(t *testing.T) {
	ledgersNow := time.Now().Add(-2 * ticket.Lifetime)
	ledger := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Date", ledgersNow.UTC().Format(http.TimeFormat))
	}))
	defer ledger.Close()
	public, key, _ := ed25519.GenerateKey(nil)
	p := &placer{config: Config{TicketKey: public}}
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	rollcall.Attend(ctx, ledger.Client(), ledger.Listener.Addr().String(), "name", "", "", 1, func() bool { return false }, func() *rollcall.Upload { return nil }, nil, func(date time.Time) {
		p.hearDate(date)
		stop()
	})
	if _, err := p.checkTicket(ticket.Issue(key, ticket.Claim{}, ledgersNow)); err != nil {
		t.Errorf("a new ticket gave %v", err)
	}
	if _, err := p.checkTicket(ticket.Issue(key, ticket.Claim{}, ledgersNow.Add(-ticket.Lifetime-time.Minute))); !errors.Is(err, ticket.ErrExpired) {
		t.Errorf("an old ticket gave %v", err)
	}
}
