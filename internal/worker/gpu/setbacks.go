package gpu

import (
	"errors"
	"fmt"
	"maps"
	"time"

	"capline/internal/proto/ident"
)

// A setback gives a job fewer seats for a while.
type setback struct {
	most  int
	until time.Time
	// overruns counts its batches that ran out of time, since the last that did not.
	overruns int
}

const (
	// Other programs may give their memory back, but a job's operations stay what they are.
	memorySetback, jobSetback = 5 * time.Minute, 24 * time.Hour
	// mostOverruns in a row are more than a few documents at their limits explain.
	mostOverruns = 3
)

func (l *Lender) setBack(job ident.Job, s setback, why error) {
	maps.DeleteFunc(l.setbacks, func(_ ident.Job, old setback) bool { return time.Since(old.until) > jobSetback })
	if s.until.IsZero() {
		s.until = time.Now()
	}
	l.setbacks[job] = s
	if why != nil {
		l.declined = why.Error()
		l.config.Logger.Info("a job runs on the processors, and not on the GPU", "job", job, "reason", why)
	}
}

// noteFailure decides what follows from a session's error.
func (l *Lender) noteFailure(s *session, err error) {
	l.mu.Lock()
	now, isFirstFault := time.Now(), false
	switch blame := blameOf(err); {
	case errors.Is(err, errEnded):
	case errors.Is(err, errOverrun):
		before := l.setbacks[s.job]
		before.overruns++
		if before.overruns < mostOverruns {
			l.setBack(s.job, before, nil)
		} else {
			l.setBack(s.job, setback{until: now.Add(jobSetback)}, err)
		}
	case blame == blameJob:
		l.setBack(s.job, setback{until: now.Add(jobSetback)}, err)
	case blame == blameMemory && s.seats > 1:
		l.setBack(s.job, setback{most: s.seats / 2, until: now.Add(memorySetback)}, nil)
	case blame == blameMemory:
		l.setBack(s.job, setback{until: now.Add(memorySetback)}, err)
	case l.fault == nil:
		l.fault, isFirstFault = err, true
	}
	l.mu.Unlock()
	if isFirstFault {
		l.config.Logger.Error("the GPU is not used again until the next start, and no result that it had a part in is reported from now on", "reason", err)
		if l.config.Faulted != nil {
			l.config.Faulted(fmt.Errorf("%s: %w", l.info.Name, err))
		}
	}
}

func (l *Lender) noteSuccess(job ident.Job) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.batches++
	if s, known := l.setbacks[job]; known {
		s.overruns = 0
		l.setbacks[job] = s
	}
}
