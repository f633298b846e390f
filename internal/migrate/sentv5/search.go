package sentv5

import (
	"context"
	"encoding/binary"
	"iter"
	"maps"
	"math/bits"
	"slices"
	"sync"
)

// A search looks for the texts of some lists at every place of every row. It reads the input once for each wantedAtOnce of them,
// however many lists they are in. A text is found by two hashes together, with 80 bits or more between them.
type search struct {
	table  *table
	source Source
	wanted []wanted
	// entries are sorted. Each has the top of a hash, above the number of a wanted text and the part of it that has that hash.
	entries []uint64
	// sieve has three bits, in one word, for each hash that is sought at every place, and widths has those stretches' widths.
	sieve      []uint64
	sieveShift int
	widths     []int
}

type wanted struct {
	parts [anchorPart + 1]piece
	into  *findings
	// quoted has a bit for each part that is a quoted run.
	quoted uint8
}

const (
	corePart = iota
	heartPart
	firstRunPart
	secondRunPart
	anchorPart

	partBits, numberBits = 3, 19
	wantedAtOnce         = 1 << numberBits
	entryMask            = 1<<(partBits+numberBits) - 1
)

// Seek reads the input once for several lists of one version and key, which are about to be compared. It passes over a list that cannot be read.
func (x *Index) Seek(ctx context.Context, lists []List) error {
	if !lists[0].kind().isSketched() {
		return nil
	}
	t, err := x.tableFor(ctx, lists[0].kind())
	if err != nil {
		return err
	}
	s, total := &search{table: t, source: x.source}, 0
	for _, l := range lists {
		total += l.Sketches[Send] + l.Sketches[Keep]
	}
	for _, l := range lists {
		if l.Set == t.set || x.found[l.Job] != nil {
			continue
		}
		found, rest, exact := new([Leave]findings), t.fingerprints, new(rowSet)
		found[Send].exact, found[Keep].exact = exact, exact
		unread := l.Records(func(in Section, record []byte) {
			switch {
			case in.Part == fingerprintsPart:
				for text := binary.BigEndian.Uint64(record); in.Fate == Send && len(rest) > 0 && rest[0].text <= text; rest = rest[1:] {
					if rest[0].text == text {
						exact.add(rest[0].row, x.source.Rows)
					}
				}
			case in.Part == sketchesPart && err == nil:
				s.wanted = slices.Grow(s.wanted, min(total, wantedAtOnce)-len(s.wanted))
				err = s.want(ctx, decodeSketched(record), &found[in.Fate])
			}
		})
		if err != nil {
			return err
		} else if unread == nil {
			x.found[l.Job] = found
		}
	}
	return s.run(ctx)
}

// A rowSet takes no memory while it is empty.
type rowSet []uint64

func (s *rowSet) add(row uint32, rows int) {
	if *s == nil {
		*s = make(rowSet, rows/64+1)
	}
	(*s)[row/64] |= 1 << (row % 64)
}

func (s *rowSet) has(row uint32) bool { return s != nil && *s != nil && (*s)[row/64]>>(row%64)&1 == 1 }

func (s *search) want(ctx context.Context, k sketched, into *findings) error {
	w := wanted{parts: [...]piece{k.sketch[0], k.heart, k.sketch[1], k.sketch[2], piece(k.anchor)}, into: into}
	for part := firstRunPart; part <= secondRunPart; part++ {
		if w.parts[part].isQuoted() {
			w.parts[part], w.quoted = w.parts[part].withWidth(runBytes), w.quoted|1<<part
		} else if w.parts[part].width() != runBytes {
			w.parts[part] = 0
		}
	}
	if s.wanted = append(s.wanted, w); len(s.wanted) < wantedAtOnce {
		return nil
	}
	return s.run(ctx)
}

// run seeks what has been wanted since it last ran.
func (s *search) run(ctx context.Context) error {
	if len(s.wanted) == 0 {
		return nil
	}
	s.index()
	var mu sync.Mutex
	err := s.source.Each(ctx, func() Visitor {
		r := &rowSearch{search: s, letters: s.table.kind.letters(), seen: map[int]sighting{}}
		return func(row uint32, read func(uint32) (Document, error)) error {
			if first, last := s.wanted[0].into, s.wanted[len(s.wanted)-1].into; first == last && first.exact.has(row) {
				return nil
			}
			doc, err := read(row)
			if err != nil {
				return err
			}
			r.look(doc.Text)
			for into, f := range r.finds(row) {
				mu.Lock()
				if f.clue <= closeQuotedClue {
					into.quoted = append(into.quoted, f)
				} else {
					into.all = append(into.all, f)
				}
				mu.Unlock()
			}
			return nil
		}
	})
	s.wanted = s.wanted[:0]
	return err
}

func (s *search) index() {
	const bitsEach = 64
	sieveBits := bits.Len(uint(bitsEach*max(len(s.wanted), 1<<10) - 1))
	s.sieve, s.sieveShift, s.entries = make([]uint64, 1<<sieveBits/64), 64-sieveBits, slices.Grow(s.entries[:0], len(s.wanted)*anchorPart)
	widths := map[int]bool{}
	for number, w := range s.wanted {
		for part, p := range w.parts {
			hash, width := uint64(p), 0
			switch {
			case p == 0, part == heartPart && p == w.parts[corePart]:
				continue
			case part == anchorPart:
				hash, width = hash&anchorHash, anchorWidth(w.parts[heartPart].width())
			case part >= firstRunPart, s.table.kind.version == casedVersion: // With no anchor, a core must be sought by itself.
				width = p.width()
			}
			if s.entries = append(s.entries, hash&^entryMask|uint64(number<<partBits|part)); width >= leastCore {
				widths[width] = true
				s.sieve[hash>>s.sieveShift/64] |= holesOf(hash)
			}
		}
	}
	s.widths = slices.Sorted(maps.Keys(widths))
	slices.Sort(s.entries)
	// Many texts may have one hash. Those that would lead to the same finding need one entry between them.
	type lead struct {
		parts [heartPart + 2]piece
		into  *findings
	}
	var hash uint64
	var leads map[lead]bool
	var first lead
	s.entries = slices.DeleteFunc(s.entries, func(entry uint64) bool {
		number, part := splitEntry(entry)
		w := &s.wanted[number]
		l := lead{[...]piece{w.parts[part], piece(part), 0}, w.into}
		switch part {
		case firstRunPart, secondRunPart: // Each text of a thread has a length of its own.
			l.parts[2] = w.parts[corePart] & widthMask
		case anchorPart:
			l = lead{parts: [...]piece{w.parts[part], w.parts[corePart] & widthMask, w.parts[heartPart] & widthMask}}
		}
		if entry&^entryMask != hash {
			hash, first, leads = entry&^entryMask, l, nil
			return false
		} else if leads == nil {
			leads = map[lead]bool{first: true}
		}
		isRepeat := leads[l]
		leads[l] = true
		return isRepeat
	})
}

// holesOf goes only by the bits that an anchor has.
func holesOf(hash uint64) uint64 {
	mixed := hash >> 32 * 0x9e3779b97f4a7c15
	return 1<<(mixed>>58) | 1<<(mixed>>52%64) | 1<<(mixed>>46%64)
}

func splitEntry(entry uint64) (number, part int) {
	return int(entry & entryMask >> partBits), int(entry % (1 << partBits))
}

// having yields the number and the part of what may have a hash.
func (s *search) having(hash uint64) iter.Seq2[int, int] {
	return func(yield func(int, int) bool) {
		i, _ := slices.BinarySearch(s.entries, hash&^entryMask)
		for i < len(s.entries) && s.entries[i]&^entryMask == hash&^entryMask && yield(splitEntry(s.entries[i])) {
			i++
		}
	}
}

// A rowSearch serves one goroutine.
type rowSearch struct {
	*search
	letters letters
	// sums has the hash of each stretch that starts at from.
	sums []uint64
	from int
	// seen has what the row holds, by the number of the wanted text.
	seen map[int]sighting
}

// A sighting has a bit for each part that was found, and the place of the core, or else of the heart.
type sighting struct {
	parts uint8
	stretch
}

func (r *rowSearch) look(content []byte) {
	const lettersAtOnce = 1 << 18
	clear(r.seen)
	r.letters.setBare(content)
	text, base := r.letters.text, r.table.common.base
	widths := r.widthsFor(len(text))
	for start := 0; start < len(text); start += lettersAtOnce {
		r.from, r.sums = max(0, start-widthMask), append(r.sums[:0], 0)
		sum := uint64(0)
		for _, b := range text[r.from:min(len(text), start+lettersAtOnce+widthMask)] {
			sum = (sum + uint64(b)) * uint64(base)
			r.sums = append(r.sums, sum)
		}
		for _, width := range widths {
			power, sums, sieve, shift := base.toThe(width), r.sums[start-r.from:], r.sieve, uint(r.sieveShift)%64
			for i := range min(lettersAtOnce, len(sums)-width) {
				if hash := sums[i+width] - sums[i]*power; holesOf(hash)&^sieve[hash>>shift/64] == 0 {
					r.follow(hash, stretch{start + i, start + i + width})
				}
			}
		}
	}
}

// widthsFor bounds the work for a list with no anchors, whose cores have any width. Those nearest to a row's own come first.
func (r *rowSearch) widthsFor(letters int) []int {
	const mostPlaces, always = 1 << 32, 4
	fitting, _ := slices.BinarySearch(r.widths, letters+1)
	most := max(always, int(mostPlaces/int64(r.source.Rows)/int64(letters+1)))
	if fitting <= most {
		return r.widths[:fitting]
	}
	return append([]int{runBytes}, r.widths[fitting-most:fitting]...)
}

func (base roller) toThe(n int) uint64 {
	power := uint64(1)
	for square := uint64(base); n > 0; n, square = n/2, square*square {
		if n%2 == 1 {
			power *= square
		}
	}
	return power
}

func (r *rowSearch) follow(hash uint64, at stretch) {
	if at.width() == runBytes || r.table.kind.version == casedVersion {
		r.try(at.start, at.width())
		return
	}
	for number, part := range r.having(hash & anchorHash) {
		if w := &r.wanted[number]; part == anchorPart {
			r.try(at.start-anchor(w.parts[part]).inCore(), w.parts[corePart].width())
			r.try(at.start-anchor(w.parts[part]).inHeart(), w.parts[heartPart].width())
		}
	}
}

// try notes each wanted text that has some stretch of the row for a part.
func (r *rowSearch) try(start, width int) {
	i := start - r.from
	if i < 0 || i+width >= len(r.sums) {
		return
	}
	p := piece((r.sums[i+width]-r.sums[i]*r.table.common.base.toThe(width))&^widthMask | uint64(width))
	for number, part := range r.having(uint64(p)) {
		if r.wanted[number].parts[part] == p && part != anchorPart {
			r.note(number, part, stretch{start, start + width})
		}
	}
}

func (r *rowSearch) note(number, part int, at stretch) {
	if part == corePart && r.letters.cuts(at) {
		return
	}
	s := r.seen[number]
	if part <= heartPart && !s.has(corePart) {
		s.stretch = at
	}
	s.parts |= 1 << part
	r.seen[number] = s
}

func (s sighting) has(part int) bool { return s.parts>>part&1 == 1 }
