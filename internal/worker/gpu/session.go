package gpu

import (
	"context"
	"errors"
	"time"

	"capline/internal/proto/ident"
	"capline/internal/worker/tensorhost/vector"
	"capline/internal/worker/tensorop"
)

var (
	errDeclined = errors.New("the GPU does not take the job now")
	errOverrun  = errors.New("its batches run out of time there")
)

// A session is one job's hold on the GPU, and its tensorop.Backend.
type session struct {
	lender  *Lender
	process *process
	job     ident.Job
	// memory is the limit under which it began, and seats counts those that it has been asked for.
	memory int64
	seats  int
}

// Open gives a job the GPU, once the last has left it and no pause is on.
// If the GPU is taken away meanwhile it tries again, or a batch of documents would go to the processors for a moment's pause.
func (l *Lender) Open(ctx context.Context, job ident.Job, m *tensorop.Model) (tensorop.Backend, error) {
	for {
		if err := l.awaitResumed(ctx); err != nil {
			return nil, err
		}
		if b, err := l.open(ctx, job, m); !errors.Is(err, errEnded) {
			return b, err
		}
	}
}

func (l *Lender) awaitResumed(ctx context.Context) error {
	l.mu.Lock()
	resumed := l.resumed
	l.mu.Unlock()
	if resumed != nil {
		select {
		case <-resumed:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

func (l *Lender) open(ctx context.Context, job ident.Job, m *tensorop.Model) (tensorop.Backend, error) {
	if l.rivals != nil {
		l.rivals.lookNow(ctx)
	}
	s, err := l.begin(ctx, job, m)
	if err != nil {
		return nil, err
	}
	o := &opening{Memory: s.memory - driverBytes, Bounds: m.Bounds, DataPath: m.DataPath}
	for _, list := range m.Start {
		o.Start = append(o.Start, list.Append(nil))
	}
	limited, stop := context.WithTimeout(ctx, openTime)
	defer stop()
	a, err := s.ask(limited, request{Open: o})
	if err != nil {
		return nil, err
	}
	l.change(func() { l.own.add(a.PID) })
	l.config.Logger.Debug("a job has the GPU", "job", job)
	return s, nil
}

func (l *Lender) begin(ctx context.Context, job ident.Job, m *tensorop.Model) (*session, error) {
	select {
	case <-l.free:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	s, err := &session{lender: l, job: job, memory: l.memory()}, errDeclined
	if l.resumed != nil {
		err = errEnded
	} else if l.seats(job, m) > 0 {
		s.process, err = startProcess()
	}
	if err != nil {
		l.free <- struct{}{}
		return nil, err
	}
	l.session = s
	go func() {
		<-s.process.exited
		l.change(func() { l.session = nil })
		l.free <- struct{}{}
	}()
	return s, nil
}

func (s *session) ask(ctx context.Context, r request) (answer, error) {
	l := s.lender
	l.change(func() { r.Share, l.own.asking = l.share(), true })
	defer l.change(func() { l.own.asking, l.own.workedAt = false, time.Now() })
	a, err := s.process.ask(ctx, r)
	if err == nil {
		return a, nil
	}
	// A module chooses how long its work takes, so that must never count against the GPU.
	if errors.Is(err, errEnded) && errors.Is(context.Cause(ctx), context.DeadlineExceeded) {
		err = errOverrun
	}
	l.noteFailure(s, err)
	return a, err
}

// Run has the job's process do a batch.
func (s *session) Run(ctx context.Context, batch []tensorop.Work) (fetched [][]float32, took time.Duration, _ error) {
	var r request
	for _, work := range batch {
		r.Batch, s.seats = append(r.Batch, encodedWork{work.Seat, work.Fresh, work.Append(nil)}), max(s.seats, work.Seat+1)
	}
	a, err := s.ask(ctx, r)
	if err != nil {
		return nil, 0, err
	}
	s.lender.noteSuccess(s.job)
	for _, bytes := range a.Fetched {
		fetched = append(fetched, vector.View[float32](bytes))
	}
	return fetched, a.Took, nil
}

// Close does not wait, since the next Open does.
func (s *session) Close() { s.process.end() }
