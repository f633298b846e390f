package jobstatus

import (
	"capline/internal/kernel"
	"capline/internal/policy"
	"capline/internal/proto/job"
)

// WithBounds is Live, with what limits the speed of a job that is running.
func WithBounds(p *policy.Policy, j *kernel.Job) job.Status {
	s := Live(p, j)
	if s.State == job.Running {
		s.Bounds = p.Bounds(j.View())
	}
	return s
}

// JoinBounds adds a slice's to those of the slices before it. They share their owners, so the slice with fewest free stands for all.
func JoinBounds(sum, slice *job.Bounds) *job.Bounds {
	if sum == nil {
		return slice
	} else if slice == nil {
		return sum
	}
	b, other := *sum, slice
	if slice.Free() < sum.Free() {
		b, other = *slice, sum
	}
	b.Share, b.DueShare, b.First = min(1, b.Share+other.Share), min(1, b.DueShare+other.DueShare), b.First || other.First
	b.FreshCards, b.Attempts, b.Late = b.FreshCards+other.FreshCards, b.Attempts+other.Attempts, b.Late+other.Late
	b.Unanswered, b.Untakeable, b.SpareReads = b.Unanswered+other.Unanswered, b.Untakeable+other.Untakeable, b.SpareReads+other.SpareReads
	return &b
}
