package peers

import (
	"context"
	"sync"
	"time"

	"capline/internal/base/sleep"
)

// A round is followed by pausePerWrite for each link that it wrote to, up to longestPause. So a lone loan leaves at once,
// and at any load a placer's writes, each of which costs both ends as much as a dozen loans, stay a few percent of a core.
const pausePerWrite, longestPause = 2 * time.Millisecond, 100 * time.Millisecond

// rounds sends what a placer asks of each keeper in one write, which the keeper answers in one.
type rounds struct {
	wanted chan struct{}

	mu  sync.Mutex
	due []*link
}

func newRounds() *rounds { return &rounds{wanted: make(chan struct{}, 1)} }

// enter has a link flushed in the next round.
func (r *rounds) enter(l *link) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.due = append(r.due, l)
	if len(r.due) == 1 {
		r.wanted <- struct{}{} // never blocks, since the round that emptied due had taken the last one
	}
}

func (r *rounds) run(ctx context.Context) {
	var links []*link
	for {
		select {
		case <-r.wanted:
		case <-ctx.Done():
			return
		}
		r.mu.Lock()
		links, r.due = r.due, links[:0]
		r.mu.Unlock()
		for _, l := range links {
			l.flush()
		}
		sleep.For(ctx, min(time.Duration(len(links))*pausePerWrite, longestPause))
	}
}
