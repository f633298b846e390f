package agent

import (
	"testing"
	"testing/synctest"
	"time"

	"capline/internal/proto/api"
	"capline/internal/proto/wire"
)

func TestOnlyAMachineThatLosesLittleByItWaitsLongForALargePlacer(t *testing.T) {
	for name, c := range map[string]struct {
		quiet       time.Duration
		crowded     bool
		tasks       int
		ping, doubt float64
	}{
		"idle at a small placer":             {wire.LeastQuiet, false, 0, 1.5, 4},
		"at work at a large one":             {wire.MostQuiet, false, 1, 1.5, 4},
		"at work at a small and crowded one": {4 * wire.LeastQuiet, true, 1, 3, 8},
		"idle among 5,000":                   {25 * time.Second, false, 0, 6.25, 12.5},
		"idle at a large one":                {wire.MostQuiet, false, 0, 9, 18},
		"at work at a large and crowded one": {wire.MostQuiet, true, 1, 9, 18},
	} {
		synctest.Test(t, func(t *testing.T) {
			placers := []string{"a"}
			a := &Agent{token: api.Token{Addrs: placers}, placers: placers}
			a.assemble()
			l := a.newLink(move{}, 0)
			l.scouting = true // so that it dials nobody
			a.attach(l)
			l.quiet, l.crowded, l.beat, a.tally[running] = c.quiet, c.crowded, []byte("never answered"), c.tasks
			for due := moment(0); l.doubt == nil && due < time.Hour; {
				time.Sleep(due - a.loop.Now())
				due, _ = a.keepAlive(need{}, a.loop.Now())
			}
			if ping, doubt := l.pingedAt.Seconds(), a.loop.Now().Seconds(); ping != c.ping || doubt != c.doubt {
				t.Errorf("%s, it pings after %v s and looks elsewhere after %v s, want %v and %v", name, ping, doubt, c.ping, c.doubt)
			}
		})
	}
}

func TestAHeartbeatThatCrowdingPutOffComesForwardWhenThatEnds(t *testing.T) {
	a := &Agent{token: api.Token{Addrs: []string{"a"}}, placers: []string{"a"}}
	a.assemble()
	l := a.newLink(move{}, 0)
	a.attach(l)
	l.quiet, l.beatAt = 4*wire.LeastQuiet, time.Minute
	for _, body := range wire.Batch((&wire.Notice{Serving: true, Quiet: wire.LeastQuiet}).Append(nil)).All() {
		if err := a.handleNotice(body, time.Second); err != nil || l.beatAt != time.Second+3*wire.LeastQuiet {
			t.Errorf("it is due at %v: %v", l.beatAt, err)
		}
	}
}
