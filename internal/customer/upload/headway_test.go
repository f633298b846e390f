package upload

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"capline/internal/base/blob"
	"capline/internal/base/must"
	"capline/internal/placer/supply"
	"capline/internal/proto/api"
	"capline/internal/proto/api/ticket"
	"capline/internal/proto/ident"
	"capline/internal/proto/pack"
)

// A slowLink takes all that is sent at once, as a local proxy does, and delivers one write a second. It is its far end's listener.
type slowLink struct {
	net.Listener
	conns chan net.Conn
}

func (l slowLink) Close() error { close(l.conns); return nil }

func (l slowLink) Accept() (net.Conn, error) {
	if conn, open := <-l.conns; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (l slowLink) dial(context.Context, string, string) (net.Conn, error) {
	sender, near := net.Pipe()
	far, placer := net.Pipe()
	held := make(chan []byte, 1024)
	go func() {
		defer close(held)
		for {
			chunk := make([]byte, 32<<10)
			n, err := near.Read(chunk)
			if err != nil {
				return
			}
			held <- chunk[:n]
		}
	}()
	go func() {
		for chunk := range held {
			time.Sleep(time.Second)
			_, _ = far.Write(chunk) // The placer may have hung up.
		}
		_ = far.Close()
	}()
	go func() { _, _ = io.Copy(near, far) }()
	l.conns <- placer
	return sender, nil
}

func uploaderOverSlowLink(t *testing.T, placer http.Handler) *Uploader {
	link, server := slowLink{conns: make(chan net.Conn)}, &http.Server{Handler: placer}
	go func() { _ = server.Serve(link) }()
	c := api.NewCallerVia(api.Token{Role: api.Customer, Addrs: []string{"placer:1"}}, nil)
	c.HTTP().Transport = &http.Transport{DialTLSContext: link.dial}
	t.Cleanup(func() {
		c.Close()
		must.Get(0, server.Close())
		time.Sleep(time.Hour) // The link drains.
	})
	return newUploader(c)
}

// tryOverSlowLink makes one attempt, for which the link needs over half a minute.
func tryOverSlowLink(t *testing.T, placer http.Handler) error {
	data := make([]byte, 1<<20)
	_, stored, err := uploaderOverSlowLink(t, placer).try(t.Context(), 0, pack.Modules.Key(ident.Job{1}, sha256.Sum256(data)), "", data, firstStall, true)
	if err == nil && stored != sha256.Sum256(data) {
		t.Errorf("the placer stored %s", stored)
	}
	return err
}

func TestAnUploadThatIsStillArrivingIsNotGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := supply.New(must.Get(blob.Open(t.TempDir())), supply.Options{Log: slog.New(slog.DiscardHandler)})
		defer s.Close()
		if err := tryOverSlowLink(t, s.Uploads(func(string) (ticket.Claim, error) { return ticket.Claim{Job: ident.Job{1}}, nil })); err != nil {
			t.Error(err)
		}
	})
}

func TestAPlacerCannotHoldAnUploadByClaimingHeadway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		err := tryOverSlowLink(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			for range 600 {
				time.Sleep(time.Second)
				w.WriteHeader(http.StatusProcessing)
			}
		}))
		if !errors.Is(err, errStalled) {
			t.Errorf("the attempt ended with %v", err)
		}
	})
}

func TestHeadwayBeforeAStallTakesNoPatience(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var attempts atomic.Int32
		u := uploaderOverSlowLink(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			for range 100 {
				time.Sleep(time.Second)
				w.WriteHeader(http.StatusProcessing)
			}
			if attempts.Add(1) < 3 {
				time.Sleep(maxStall)
			}
			_, _ = io.WriteString(w, ident.Hash{1}.String())
		}))
		if _, err := u.send(t.Context(), new(slice), pack.Modules.Key(ident.Job{1}, ident.Hash{1}), make([]byte, 1<<20)); err != nil {
			t.Error(err)
		}
	})
}
