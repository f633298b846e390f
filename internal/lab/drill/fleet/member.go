package fleet

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	greetTimeout = 10 * time.Second
	// silenceLimit is how long a subfleet may neither take an order nor send news.
	silenceLimit = 3 * time.Minute
)

// A member is the fleet's connection to one subfleet.
type member struct {
	conn net.Conn
	in   *gob.Decoder
	// offset turns the subfleet's clock into ours, give or take doubt.
	offset, doubt time.Duration
	tally         atomic.Pointer[Tally]
	complete      bool

	mu  sync.Mutex
	out *gob.Encoder
}

// admit returns the first subfleets that show the secret, and turns away whatever else connects.
func admit(ctx context.Context, options Options) ([]*member, error) {
	ctx, done := context.WithCancel(ctx)
	defer done()
	defer func() { _ = options.Listener.Close() }()
	greeted := make(chan *member)
	go func() {
		for conn, err := options.Listener.Accept(); err == nil; conn, err = options.Listener.Accept() {
			go func() {
				if m, err := greet(conn, options); err == nil {
					select {
					case greeted <- m:
						return
					case <-ctx.Done():
					}
				}
				_ = conn.Close()
			}()
		}
	}()
	var members []*member
	for len(members) < options.Subfleets {
		select {
		case m := <-greeted:
			members = append(members, m)
		case <-ctx.Done():
			for _, m := range members {
				_ = m.conn.Close()
			}
			return nil, fmt.Errorf("only %d of %d slices joined: %w", len(members), options.Subfleets, context.Cause(ctx))
		}
	}
	return members, nil
}

func greet(conn net.Conn, options Options) (*member, error) {
	if err := conn.SetDeadline(time.Now().Add(greetTimeout)); err != nil {
		return nil, err
	}
	proof := sha256.Sum256([]byte(options.Secret))
	want := append([]byte(greeting), proof[:]...)
	got := make([]byte, len(want))
	if _, err := io.ReadFull(conn, got); err != nil || subtle.ConstantTimeCompare(got, want) == 0 {
		return nil, errors.New("not a slice of this drill")
	}
	m := &member{conn: conn, in: gob.NewDecoder(conn), out: gob.NewEncoder(conn)}
	if options.OneClock {
		return m, nil
	}
	return m, m.findClock()
}

// findClock keeps the quickest of a few round trips, since the subfleet read its clock somewhere within each.
func (m *member) findClock() error {
	for sample := range clockSamples {
		var answer news
		sent := time.Now()
		if err := errors.Join(m.out.Encode(order{TellTime: true}), m.in.Decode(&answer)); err != nil {
			return err
		}
		if half := time.Since(sent) / 2; sample == 0 || half < m.doubt {
			m.doubt, m.offset = half, sent.Add(half).Sub(time.Unix(0, answer.Clock))
		}
	}
	return nil
}

// send hangs up if it fails, which makes listen report the subfleet as lost.
func (m *member) send(next order) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.conn.SetWriteDeadline(time.Now().Add(silenceLimit)) != nil || m.out.Encode(next) != nil {
		_ = m.conn.Close()
	}
}

func (m *member) listen(options Options) error {
	for !m.complete {
		var next news
		if err := errors.Join(m.conn.SetReadDeadline(time.Now().Add(silenceLimit)), m.in.Decode(&next)); err != nil {
			return fmt.Errorf("lost, with some of its records: %w", err)
		}
		for _, records := range next.Records {
			options.Records(records.Job, records.Log)
		}
		if next.Problem != "" {
			options.Failed(errors.New(next.Problem))
		}
		m.tally.Store(&next.Tally)
		m.complete = next.Last
	}
	return nil
}
