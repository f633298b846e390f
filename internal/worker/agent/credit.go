package agent

import (
	"slices"
	"time"

	"capline/internal/proto/wire"
	"capline/internal/worker/fetcher"
)

// A placer sends only as much input as the machine has allowed, which is about what its link carries in creditTime.
// So however slow the link, and however much a relay would buffer, an answer never waits long behind records.
// The same credit keeps to Config.DownloadRate.
const (
	creditTime              = time.Second
	leastCredit, mostCredit = fetcher.LeastSpan, 16 << 20
	// creditGrowth bounds each step, since a short sample can look far quicker than the link is.
	creditGrowth = 8
	// The wait for an answer's first byte is mostly the ledger's, and says little of the link. One part in ledgersPart
	// still counts, since a relay may pass on in one burst what took it long to receive.
	ledgersPart = 16
	// LeastDownloadRate is the lowest limit that a volunteer may set, in bytes a second.
	LeastDownloadRate = leastCredit
)

// A credit is how much input one connection may be sent, in bytes from its start.
type credit struct {
	received, allowed int64
	// sampled is what had been received at the last renewal, and waited the time since in which input was expected.
	sampled int64
	waited  time.Duration
	// expectingSince is zero unless input is expected. unanswered tells that none of it has been granted yet.
	expectingSince moment
	unanswered     bool
	// arriving is the time since the first byte of the frames that have just come.
	arriving time.Duration
}

// pull asks for modules, and renews the credit when half of it is used. It returns when it is next due.
func (a *Agent) pull(now moment) (due moment) {
	if l := a.link; l.trusted {
		before := len(l.out)
		l.out = a.fetcher.AskForModules(l.out)
		if len(l.out) > before {
			l.quietSince, l.inputAt = now, now
		}
	}
	w := &a.link.credit
	if waited := now - w.expectingSince; w.expectingSince != 0 {
		if w.unanswered {
			waited = max(waited/ledgersPart, min(waited, w.arriving))
		}
		w.waited += waited
	}
	w.expectingSince, w.arriving, w.unanswered = 0, 0, !a.awaitsInput()
	if a.awaitsInput() || a.link.bid.want > 0 {
		w.expectingSince = now
	}
	used, size := w.received-w.sampled, w.allowed-w.sampled
	// A renewal that can share a write costs the placer almost nothing, so it may leave early.
	if used < size/2 && (used < size/4 || len(a.link.out) == 0) {
		return never
	}
	if now < a.fetcher.AllowedAt() {
		return a.fetcher.AllowedAt()
	}
	a.pace.rate = float64(used) / max(w.waited, time.Microsecond).Seconds()
	next := max(leastCredit, int64(min(a.pace.rate*(creditTime+2*a.pace.roundTrip).Seconds(), float64(min(creditGrowth*size, mostCredit)))))
	if limit := a.config.DownloadRate; limit > 0 {
		next = min(next, limit)
		a.fetcher.Spend(max(0, w.received+next-w.allowed), now)
	}
	w.allowed, w.sampled, w.waited = max(w.allowed, w.received+next), w.received, 0
	a.link.out = (&wire.Credit{Bytes: uint64(w.allowed)}).Append(a.link.out)
	return never
}

// pullData asks for the next span of data, and returns when it is next due.
func (a *Agent) pullData(now moment) (due moment) {
	a.link.out, due = a.fetcher.AskForData(a.link.out, a.link.dated && a.isFetching(), now)
	return due
}

func (a *Agent) isFetching() bool { return a.fetcher.AwaitsData() }

// TakesData lets a machine that takes no more modules fetch only what it needs to finish, and a halted one nothing.
func (m machine) TakesData(isRead bool) bool {
	return !m.runner.Halted() && (isRead || m.willing() && m.runner.Trouble() == "")
}

// KnowsTasks does not wait for good, since one shard that is away would keep the machine from all others' data.
func (m machine) KnowsTasks() bool {
	return m.searched > 0 && !slices.ContainsFunc(m.lanes, func(l *lane) bool { return l.unlistedAt != 0 && m.loop.Now() < l.unlistedAt+longestMissing })
}
