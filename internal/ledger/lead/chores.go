package lead

import (
	"context"
	"log/slog"
	"time"

	"capline/internal/base/sleep"
	"capline/internal/kernel"
	"capline/internal/policy"
	"capline/internal/proto/ident"
)

// JobsThat lists those of a shard's jobs that match.
func JobsThat(ctx context.Context, sh Shard, match func(*kernel.Job) bool) ([]ident.Job, error) {
	var ids []ident.Job
	err := sh.Do(ctx, nil, func(state *kernel.Kernel, _ *policy.Policy) {
		for _, j := range state.Jobs() {
			if match(j) {
				ids = append(ids, j.Order().ID)
			}
		}
	})
	if err != nil {
		return nil, err
	}
	return ids, nil
}

// ChoreRetry is the pause after a chore has failed.
const ChoreRetry = 5 * time.Second

// The pause after a sweep is sweepDuty times as long as it took, within these bounds, which spares a large store.
const (
	sweepDuty                   = 30
	shortestPause, LongestPause = 20 * time.Second, time.Hour
)

// Repeat repeats a pass over the store until ctx ends, and logs the first of each run of failures.
func Repeat(ctx context.Context, log *slog.Logger, failure string, pass func() error) {
	for pause, failing := ChoreRetry, false; sleep.For(ctx, pause); {
		began := time.Now()
		err := pass()
		if pause = shortestPause; err == nil {
			pause = PauseAfter(time.Since(began), shortestPause)
		} else if !failing && ctx.Err() == nil {
			log.Warn(failure, "error", err)
		}
		failing = err != nil
	}
}

func PauseAfter(pass, least time.Duration) time.Duration {
	return min(max(sweepDuty*pass, least), LongestPause)
}
