package backend

import (
	"math/rand/v2"
	"slices"

	"capline/guest/workspace"
	"capline/internal/worker/tensorop"
)

const (
	// startSeat is that of a model's start, and noSeat nobody's.
	startSeat, noSeat = -1, -2
	// maxShadow bounds the positions that a shadow has.
	maxShadow = 1 << 12
)

// A shadow keeps what was stored in one band of one cache of one seat. The processor lays a cache out in its own way,
// so to repeat a Recall it must repeat those stores too.
type shadow struct {
	shape workspace.Shape
	// cache and band are chosen once, at the first Store.
	chosen     bool
	cache      uint32
	band, seat int
	// stores begin with those of start. None ever changes, since a sample may have it.
	stores, start []store
	rows          int
	// lacksStart is set if it gave up on the start, and so can follow no document.
	lacksStart bool
}

func (s *shadow) bands() int { return int(s.shape.Width) / bandOf(s.shape) }

// keepStart follows the model's start.
func (s *shadow) keepStart() {
	s.start, s.lacksStart, s.seat = slices.Clip(s.stores), s.seat == noSeat, noSeat
}

// follow moves on to a fresh document of the batch, unless the last goes on in it.
func (s *shadow) follow(batch []tensorop.Work, random *rand.Rand) {
	var fresh []int
	goesOn := false
	for _, work := range batch {
		if work.Fresh {
			fresh = append(fresh, work.Seat)
		}
		goesOn = goesOn || work.Seat == s.seat && !work.Fresh
		s.choose(work.Ops, random)
	}
	if !goesOn && len(fresh) > 0 && !s.lacksStart {
		s.seat, s.stores, s.rows = fresh[random.IntN(len(fresh))], s.start, 0
	}
}

func (s *shadow) choose(ops []workspace.Op, random *rand.Rand) {
	var caches []uint32
	for i := 0; i < len(ops) && !s.chosen; i++ {
		if ops[i].Kind == workspace.Store {
			caches = append(caches, ops[i].Cache)
		}
	}
	if len(caches) > 0 {
		s.chosen, s.cache, s.band = true, caches[random.IntN(len(caches))], random.IntN(s.bands())
	}
}

// covers reports a Store that the shadow must note, or a Recall that it could serve.
func (s *shadow) covers(seat int, op *workspace.Op) bool {
	ofCache := op.Kind == workspace.Store && op.Position < maxShadow || op.Kind == workspace.Recall && op.Position <= maxShadow
	return ofCache && s.chosen && seat == s.seat && op.Cache == s.cache
}

// note fetches what a Store is about to read. It gives up on a document that writes the same positions over and over.
func (s *shadow) note(p *pass, part tensorop.Part) {
	count, width := min(part.Second.Len(), maxShadow-int(part.Position)), bandOf(s.shape)
	s.rows += count
	if s.rows > 2*maxShadow {
		s.seat = noSeat
		return
	}
	fetch := func(rows workspace.Rows) []float32 {
		return p.fetch(part.Of, rows.Slice(0, count).Columns(s.band*width, (s.band+1)*width))
	}
	s.stores = append(s.stores, store{int(part.Position), fetch(part.Second), fetch(part.Third)})
}
