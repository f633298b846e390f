package fleet

import (
	"context"
	"crypto/sha256"
	"encoding/gob"
	"errors"
	"fmt"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"capline/internal/base/sleep"
	"capline/internal/lab/drill/history"
	"capline/internal/lab/drill/link"
	"capline/internal/proto/ident"
	"capline/internal/proto/spec"
	"capline/internal/worker/function"
)

// joinPatience lets subfleets be started before their coordinator.
const joinPatience = 2 * time.Minute

// A subfleet is one process's share of a fleet. The command line calls it a slice: `capline drill slice`.
type subfleet struct {
	setup
	machines map[uint32]*machine
	jobs     atomic.Pointer[map[ident.Job]*jobLog]
	loader   function.Loader
	data     dataFiles
	survey   survey
	arriving chan struct{}
	// throttle, if not nil, bounds the tasks that compute at one time.
	throttle chan struct{}

	// lies counts those told on each task.
	liesMu sync.Mutex
	lies   map[liedOn]uint64

	ready, requests, tasks, messages, bytes, busy atomic.Int64
	problem                                       atomic.Pointer[string]
}

// A jobLog gathers one job's records until the next news.
type jobLog struct {
	pace
	mu  sync.Mutex
	log history.Log
}

func (j *jobLog) add(record history.Record) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.log = record.Append(j.log)
}

// Join runs a subfleet for the fleet at addr, until the fleet stops it or goes away.
func Join(ctx context.Context, addr, secret string) error {
	conn, err := dialFleet(ctx, addr)
	if err != nil {
		return fmt.Errorf("no drill is listening at %s: %w", addr, err)
	}
	defer func() { _ = conn.Close() }()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	proof := sha256.Sum256([]byte(secret))
	if _, err := conn.Write(append([]byte(greeting), proof[:]...)); err != nil {
		return err
	}
	in, out := gob.NewDecoder(conn), gob.NewEncoder(conn)
	for {
		var next order
		if err := in.Decode(&next); err != nil {
			return fmt.Errorf("the drill did not take this slice; check %s, and that --slices leaves room: %w", SecretVariable, err)
		}
		if next.Setup != nil {
			return newSubfleet(*next.Setup).serve(ctx, in, out)
		}
		if err := out.Encode(news{Clock: time.Now().UnixNano()}); err != nil {
			return err
		}
	}
}

func dialFleet(ctx context.Context, addr string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, joinPatience)
	defer cancel()
	for {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		if err == nil || !sleep.For(ctx, 250*time.Millisecond) {
			return conn, err
		}
	}
}

func newSubfleet(setup setup) *subfleet {
	s := &subfleet{setup: setup, machines: map[uint32]*machine{}, lies: map[liedOn]uint64{}, arriving: make(chan struct{}, setup.Arrivals)}
	s.jobs.Store(&map[ident.Job]*jobLog{})
	s.data.files = map[spec.Data]*dataFile{}
	s.data.offer.Store(new(DataOffer))
	if setup.Throttle {
		s.throttle = make(chan struct{}, runtime.GOMAXPROCS(0))
	}
	return s
}

func (s *subfleet) serve(ctx context.Context, in *gob.Decoder, out *gob.Encoder) error {
	ctx, stop := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() {
		// A failure to send shows up as a failure to read the next order.
		for sleep.For(ctx, s.NewsEvery) && out.Encode(s.gather(false)) == nil {
		}
	})
	running.Go(func() { s.survey.run(ctx) })
	var next order
	var err error
	for err == nil && !next.Stop {
		next = order{}
		if err = in.Decode(&next); err == nil {
			s.obey(ctx, next, &running)
		}
	}
	stop()
	running.Wait()
	s.data.remove()
	if err != nil {
		return fmt.Errorf("the drill went away: %w", err)
	}
	return out.Encode(s.gather(true))
}

func (s *subfleet) obey(ctx context.Context, next order, running *sync.WaitGroup) {
	if next.Paces != nil {
		jobs := map[ident.Job]*jobLog{}
		for id, pace := range next.Paces {
			jobs[id] = &jobLog{pace: pace}
		}
		s.jobs.Store(&jobs)
	}
	if next.Data != nil {
		s.data.offer.Store(next.Data)
	}
	for _, r := range next.Enroll {
		m := s.machines[r.Index]
		if m == nil {
			m = &machine{subfleet: s, Machine: r.Machine, conduct: &s.Classes[r.Class], link: link.New(r.Link), cores: cores{count: r.Cores, total: &s.busy}}
			s.machines[r.Index] = m
			s.survey.include(m)
		}
		if r.Invitation != "" {
			running.Go(func() { s.complain(m.live(ctx, r.Invitation)) })
		}
	}
	if next.Change != nil {
		for _, index := range next.Change.Machines {
			s.machines[index].suffer(next.Change.Fault, next.Change.Undo)
		}
	}
}

func (s *subfleet) complain(err error) {
	if err != nil && !errors.Is(err, context.Canceled) {
		s.problem.CompareAndSwap(nil, new(err.Error()))
	}
}

func (s *subfleet) gather(last bool) news {
	report := news{Last: last, Tally: Tally{
		s.ready.Load(), s.requests.Load(), s.tasks.Load(), s.messages.Load(), s.bytes.Load(), time.Duration(s.busy.Load()),
		s.data.fromPlacers.Load(), s.data.fromMirror.Load(), s.data.firstNs.Load(), s.survey.total(),
	}}
	if problem := s.problem.Load(); problem != nil {
		report.Problem = *problem
	}
	for _, job := range *s.jobs.Load() {
		job.mu.Lock()
		if len(job.log) > 0 {
			report.Records = append(report.Records, chunk{job.Job, job.log})
			job.log = make(history.Log, 0, len(job.log)*5/4)
		}
		job.mu.Unlock()
	}
	return report
}

// job returns nil for a job that is not recorded.
func (s *subfleet) job(id ident.Job) *jobLog { return (*s.jobs.Load())[id] }

// onFleetClock gives a time on the fleet's clock.
func (s *subfleet) onFleetClock(t time.Time) int64 { return t.UnixNano() + int64(s.ClockOffset) }

func (s *subfleet) now() int64 { return s.onFleetClock(time.Now()) }
