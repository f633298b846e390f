//go:build linux

package main

import (
	"slices"
	"sync"
	"sync/atomic"

	"capline/client"
)

// setbacks counts restores and rewinds, after each of which a customer reads from the start again.
var setbacks atomic.Int64

// A bookmark is a cursor, with the cluster's number for the group of each row that came before it.
type bookmark struct {
	cursor          client.Cursor
	rows            []uint32
	began, setbacks int64
}

// bookmarks are where a run's last few reads of new rows ended.
type bookmarks struct {
	mu     sync.Mutex
	latest []bookmark
}

func (b *bookmarks) choose() bookmark {
	b.mu.Lock()
	defer b.mu.Unlock()
	start := bookmark{cursor: client.Start, began: now(), setbacks: setbacks.Load()}
	b.latest = slices.DeleteFunc(b.latest, func(m bookmark) bool { return m.setbacks != start.setbacks })
	if len(b.latest) == 0 {
		return start
	}
	return pick(b.latest)
}

func (b *bookmarks) add(m bookmark) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.latest = append(b.latest[max(0, len(b.latest)-2):], m)
}

// since reads on from a cursor, which may have been used before. Its event spans all the reads that led there from the start.
func (r *run) since() {
	m := r.bookmarks.choose()
	m.rows = slices.Clone(m.rows)
	asked, number, doubt := now(), r.numbers(), [][]any{}
	news, err := r.c.Load().Since(bg, r.job, m.cursor, func(l client.Label) error {
		m.rows = append(m.rows, number[l.Group])
		if g, d := placeOf(l); l.Label != r.docs.want(g, d, l) {
			doubt = append(doubt, []any{short(l.Run), number[l.Group], l.State, true})
		}
		return nil
	})
	switch {
	case m.setbacks != setbacks.Load():
	case err != nil:
		rec("error", asked, outcome(M{"j": r.id, "via": "since"}, err))
	default:
		m.cursor = news.Cursor
		r.bookmarks.add(m)
		rec("since", m.began, M{"j": r.id, "asked": asked, "rows": m.rows, "doubt": doubt, "news": news})
	}
}
