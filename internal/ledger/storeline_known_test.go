package ledger

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"capline/internal/lab/knownbugs"
)

func TestKnownTheSlowestOfSlowLinesDoesNotAil(t *testing.T) {
	var ailed bool
	synctest.Test(t, func(t *testing.T) {
		l := &storeLine{
			try:      func(context.Context, string) time.Duration { return 8 * slowRequest },
			tryPeers: func(context.Context, string) time.Duration { return slowRequest },
		}
		go l.run(t.Context())
		for range 60 {
			l.suspect("uploads")
			time.Sleep(time.Second)
			ailed = ailed || l.ails.Load()
		}
	})
	knownbugs.Expect(t, "slowest-of-slow-ledgers-keeps-lead", !ailed, "a ledger whose requests take eight times its peers' does not give way")
}
