package sent

import (
	"cmp"
	"context"
	"math"
	"math/bits"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"
)

// A search looks for the sketches of some lists at every place of every row.
// It reads the input once for each entriesAtOnce of their marks, however many lists they are in.
type search struct {
	source Source
	common *boilerplate
	seed   seed
	// expected is about how many entries will be wanted.
	expected int

	wanted  []wanted
	entries *multimap
	room    int
	// hasShort tells that some wanted stretch is narrower than a run.
	hasShort bool
	// hasLong tells that some wanted sketch is of longRuns.
	hasLong bool

	mu sync.Mutex
	// finds wait until it is known how many rows have one of each text.
	finds []find
}

// A wanted is a sketch without its marks.
type wanted struct {
	kind             sketchKind
	id, letters, own uint32
	marks            uint8
	weights          [ownMarks]uint8
	offsets          [ownMarks]offset
	// hasReturned tells that into.returned counts it.
	hasReturned  bool
	check, first uint32
	// original is the row that was sketched, in a search of one input for its own texts.
	original uint32
	// texts has a bit for each that gave a find, so that it has no more bits than there were texts. It goes by the find's side.
	texts [2]uint64
	into  *findings
}

func (w *wanted) note(row uint32, e evidence) {
	if !w.hasReturned && (e >= edited || e == half && w.kind >= wholeText) {
		w.hasReturned = true
		w.into.returned++
	}
	w.into.note(row, e, w.original)
}

// crowd returns the least number of texts that gave a find.
func (w *wanted) crowd() int { return max(bits.OnesCount64(w.texts[0]), bits.OnesCount64(w.texts[1])) }

func (w *wanted) placeOf(mark int) int { return w.offsets[mark].in(int(w.letters)) }

// An entry's value has one of these in its top bits. The rest is a width, or the number of a wanted text above that of a mark.
const (
	isRun = (iota + 1) << 29
	isStart
	isDigest
	isID
	entryKind = 7 << 29

	entriesAtOnce, wantedAtOnce = 6_000_000, 400_000
	// mostHolders is how many sketches are sought by one run. The rest have others, or are as good as the same.
	mostHolders = 32
)

// want adds a sketch, and runs the search if that has no room for it.
func (s *search) want(ctx context.Context, k sketch, original uint32, into *findings) error {
	if s.entries != nil && (s.room <= len(k.marks) || len(s.wanted) == cap(s.wanted)) {
		if err := s.run(ctx); err != nil {
			return err
		}
	}
	if s.entries == nil { // Every pass uses this memory again.
		entries := min(entriesAtOnce, max(s.expected, 1<<10))
		s.entries, s.wanted = newMultimap(entries), make([]wanted, 0, min(entries/3, wantedAtOnce))
		s.room = s.entries.room()
	}
	w, number := wanted{kind: k.kind, id: k.id, letters: k.letters, own: k.own, check: k.check, first: k.first, original: original, into: into}, uint32(len(s.wanted))<<8
	s.room -= len(k.marks) + 1
	if k.id != 0 {
		s.entries.add(k.id, isID|number, mostCopies)
	}
	switch {
	case k.kind < wholeText:
		s.hasLong = s.hasLong || k.kind == longRuns
		for i, m := range k.marks[:min(len(k.marks), ownMarks)] {
			w.weights[i], w.offsets[i], w.marks = m.weight, m.offset, w.marks+1
			s.entries.add(m.hash, isRun|number|uint32(i), mostHolders)
		}
	case len(k.marks) == 2: // Anything else is damage, which the list's checksum shows.
		if k.letters >= runLetters {
			s.entries.add(k.marks[0].hash, isStart|k.letters&longestStretch, math.MaxInt)
		}
		s.entries.add(k.marks[1].hash, isDigest|number, mostHolders)
		s.hasShort = s.hasShort || k.letters < runLetters
	}
	s.wanted = append(s.wanted, w)
	into.marks += int(w.marks)
	return nil
}

// run seeks what has been wanted since it last ran.
func (s *search) run(ctx context.Context) error {
	if len(s.wanted) == 0 {
		return nil
	}
	var known rowSet // A row that has the exact letters of a sent text needs no search of that list.
	if first, last := s.wanted[0].into, s.wanted[len(s.wanted)-1].into; first == last {
		known = first.exact
	}
	err := s.source.each(ctx, func() visitor {
		r := &rowSearch{search: s}
		return func(row uint32, read func(uint32) (Document, error)) error {
			if known.has(row) {
				return nil
			}
			doc, err := read(row)
			r.look(row, doc)
			return err
		}
	})
	s.settle()
	for _, w := range s.wanted {
		w.into.marks = 0
	}
	s.entries.clear()
	s.wanted, s.finds, s.room, s.hasShort, s.hasLong = s.wanted[:0], s.finds[:0], s.entries.room(), false, false
	return err
}

// keep holds a find back, unless no crowd can change it, or one is certain.
func (s *search) keep(f find) {
	w := &s.wanted[f.number]
	// Rows that are only alike are no crowd around a text's own runs, but they show all its runs to be a form's.
	if f.evidence > alike || f.evidence == alike && w.kind >= allRuns {
		w.texts[f.side] |= 1 << (f.text % 64)
	}
	if inCrowd := f.among(math.MaxInt, s.source.Rows); inCrowd == f.evidence || w.crowd() > longestThread {
		w.note(f.row, inCrowd)
		return
	}
	s.finds = append(s.finds, f)
}

// settle notes the finds that were held back.
func (s *search) settle() {
	slices.SortFunc(s.finds, func(a, b find) int {
		return cmp.Or(cmp.Compare(a.number, b.number), cmp.Compare(a.side, b.side), cmp.Compare(a.text, b.text))
	})
	for rest, n := s.finds, 0; len(rest) > 0; rest = rest[n:] {
		var texts [2]int
		for n = 0; n < len(rest) && rest[n].number == rest[0].number; n++ {
			texts[rest[n].side] += oneIf(n == 0 || rest[n].side != rest[n-1].side || rest[n].text != rest[n-1].text)
		}
		w := &s.wanted[rest[0].number]
		for _, f := range rest[:n] {
			w.note(f.row, f.among(max(texts[0], texts[1], w.crowd()), s.source.Rows))
		}
	}
}

// A rowSearch serves one goroutine.
type rowSearch struct {
	*search
	reading
	row, id  uint32
	hits     []hit
	mostHits int
	// stretches wait until the strays are known.
	stretches []stretch
	hasBody   bool
	// strays counts, for each list and fate, the hits on sketches that have too few to mean anything.
	strays map[*findings]int
	// own has the finds in the row.
	own []find
}

// A hit is a mark at some place of a row.
type hit struct {
	value uint32
	at    int32
}

func (h hit) mark() int { return int(uint8(h.value)) }

// A find is what a row shows of a wanted text.
type find struct {
	number, row uint32
	// text is the same for rows that are copies of each other.
	text uint32
	// side is 1 if only the row's Others show it. A mail's source repeats its attachments, so the two sides are no one crowd.
	side uint8
	verdict
}

func (r *rowSearch) look(row uint32, doc Document) {
	r.row, r.id, r.own = row, r.seed.id(doc.ID), r.own[:0]
	for value := range r.entries.values(r.id) {
		if number := value &^ entryKind >> 8; value&entryKind == isID && r.wanted[number].id == r.id {
			r.own = append(r.own, find{number: number, verdict: verdict{evidence: namesake}})
		}
	}
	namesakes := len(r.own)
	for form := range r.formsOf(Document{Text: doc.Text}) {
		r.lookInForm(form)
	}
	inText := len(r.own)
	for _, other := range doc.Others {
		eachPiece(other, r.lookInForm)
	}
	markSides(r.own[namesakes:inText], r.own[inText:])
	if len(r.own) == 0 {
		return
	}
	text := uint32(xxh3.Hash(doc.Text))
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, f := range r.own {
		f.row, f.text = row, text
		r.keep(f)
	}
}

func (r *rowSearch) lookInForm(form []byte) {
	r.set(form)
	r.hasBody = false
	r.lookForRuns()
	if r.hasShort {
		r.lookForShortStretches()
	}
}

func markSides(inText, inOthers []find) {
	if len(inOthers) == 0 {
		return
	}
	shown := make(map[uint32]bool, len(inText))
	for _, f := range inText {
		shown[f.number] = true
	}
	for i, f := range inOthers {
		inOthers[i].side = uint8(oneIf(!shown[f.number]))
	}
}

func (r *rowSearch) lookForRuns() {
	r.hits, r.stretches, r.mostHits = r.hits[:0], r.stretches[:0], 1<<16
	entries, key, letters := r.entries, r.seed, r.letters
	for at := 0; at+runLetters <= len(letters); at++ {
		if run := key.run(letters[at:]); entries.mayHave(run) {
			r.follow(run, at)
		}
	}
	for at := 0; r.hasLong && at+2*runLetters <= len(letters); at++ {
		if run := key.longRun(letters[at:]); entries.mayHave(run) {
			r.follow(run, at)
		}
	}
	r.sortHits()
	if r.strays == nil {
		r.strays = map[*findings]int{}
	}
	clear(r.strays)
	for w, hits := range r.eachHitSketch {
		if len(hits) < leastHits {
			r.strays[r.wanted[w].into] += len(hits)
		}
	}
	for w, hits := range r.eachHitSketch {
		if len(hits) > 1 || r.wanted[w].marks == 1 {
			r.found(w, r.judgeRuns(&r.wanted[w], hits))
		}
	}
	r.tryStretches()
}

// follow notes each mark that is a run of the row, and each stretch that may start with it.
func (r *rowSearch) follow(run uint32, at int) {
	for value := range r.entries.values(run) {
		switch value & entryKind {
		case isRun:
			r.hits = append(r.hits, hit{value, int32(at)})
		case isStart:
			r.stretches = append(r.stretches, stretch{at, at + int(value&^entryKind)})
		}
	}
	if len(r.stretches) > 1<<16 {
		r.tryStretches()
	}
	if len(r.hits) > r.mostHits { // A text that repeats itself hits the same marks again.
		r.sortHits()
		r.mostHits = max(r.mostHits, 2*len(r.hits))
	}
}

func (r *rowSearch) tryStretches() {
	for _, s := range r.stretches {
		r.try(s)
	}
	r.stretches = r.stretches[:0]
}

// eachHitSketch yields the number of each, with its hits.
func (r *rowSearch) eachHitSketch(yield func(uint32, []hit) bool) {
	for hits, n := r.hits, 0; len(hits) > 0; hits = hits[n:] {
		for n = 1; n < len(hits) && hits[n].value>>8 == hits[0].value>>8; {
			n++
		}
		if !yield(hits[0].value&^entryKind>>8, hits[:n]) {
			return
		}
	}
}

// sortHits puts those of each sketch together, and leaves the first hit of each mark.
func (r *rowSearch) sortHits() {
	slices.SortFunc(r.hits, func(a, b hit) int {
		if a.value != b.value {
			return int(a.value) - int(b.value)
		}
		return int(a.at - b.at)
	})
	r.hits = slices.CompactFunc(r.hits, func(a, b hit) bool { return a.value == b.value })
}

// lookForShortStretches tries whole words only: "no" is not in "note".
func (r *rowSearch) lookForShortStretches() {
	for i, start := range r.starts {
		for _, end := range r.starts[i+1:] {
			if end-start >= runLetters {
				break
			}
			r.try(stretch{int(start), int(end)})
		}
	}
}

// try judges the row by each wanted stretch that has just these letters.
func (r *rowSearch) try(s stretch) {
	if s.end > len(r.letters) {
		return
	}
	digest := r.seed.digest(s.of(r.letters))
	if !r.entries.mayHave(uint32(digest >> 32)) {
		return
	}
	for value := range r.entries.values(uint32(digest >> 32)) {
		number := value &^ entryKind >> 8
		if value&entryKind == isDigest && r.wanted[number].check == uint32(digest) && !r.splitsNumber(s.start) && !r.splitsNumber(s.end) {
			r.found(number, r.judgeStretch(&r.wanted[number], s))
		}
	}
}

func (r *rowSearch) found(number uint32, v verdict) {
	if f := (find{number: number, verdict: v}); v.evidence != none && (len(r.own) == 0 || r.own[len(r.own)-1] != f) {
		r.own = append(r.own, f)
	}
}

// needBody finds it only for the few rows that have a hit.
func (r *rowSearch) needBody() {
	if !r.hasBody {
		r.findBody(r.common)
		r.hasBody = true
	}
}
