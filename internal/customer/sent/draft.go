package sent

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/zeebo/xxh3"
)

// A draft is all that sketches need of one form of a document, but for how many texts have its candidates.
type draft struct {
	id     uint32
	digest uint64
	// body counts the letters that the candidates were chosen from.
	body int
	// candidates go by the kind of sketch that they are for.
	candidates [allRuns][]candidate
	even       sketch
	stretches  []sketch
	// isRepeat tells that an earlier row of the same fate has these letters.
	isRepeat bool
	// runs has those that start at a word of a short text, which then need not be read again to count them. It is nil for any other.
	runs []uint32
}

// A candidate is a run that stands for so many words.
type candidate struct {
	hash, at, words uint32
}

// A sketcher makes drafts for one goroutine.
type sketcher struct {
	reading
	common *boilerplate
	seed   seed
	places []int32
}

func (s seed) id(id uint64) uint32 {
	if id == noID {
		return 0
	}
	return uint32(xxh3.HashSeed(binary.BigEndian.AppendUint64(make([]byte, 0, 8), id), s[1])) | 1
}

func (s seed) digest(letters []byte) uint64 { return xxh3.HashSeed(letters, s[0]) }

func (k *sketcher) draft(id uint32, text []byte) draft {
	k.set(text)
	k.findBody(k.common)
	d := draft{id: id, digest: k.seed.digest(k.letters), body: k.bodyLetters(runLetters)}
	whole := stretch{0, len(k.letters)}
	isLong, isSlight := whole.width() >= 2*tellingLetters, d.body < 2*tellingLetters
	if d.body < leastBody && isLong {
		k.findNumbers()
		d.candidates[numberRuns] = k.candidates(k.seed.run)
	}
	if isLong && 4*d.body < whole.width() && (isSlight || len(k.body) > candidates/4) {
		k.findLongPlaces()
		d.candidates[longRuns] = k.candidates(k.seed.longRun)
	}
	k.findPlaces(k.body)
	if d.body >= leastBody {
		d.candidates[ownRuns] = k.candidates(k.seed.run)
	}
	if isSlight && whole.width() > 0 {
		d.stretches = append(d.stretches, k.ofStretch(wholeText, id, whole))
		if len(k.body) > 0 && k.bodyLetters(1) < whole.width() {
			d.stretches = append(d.stretches, k.ofStretch(wholeBody, id, stretch{k.body[0].start, k.body[len(k.body)-1].end}))
		}
		k.findPlaces([]stretch{whole})
	}
	d.even = sketch{kind: allRuns, id: id, letters: uint32(whole.width())}
	if len(k.places) >= evenMarks {
		d.even.marks = make([]mark, evenMarks)
	}
	for i := range d.even.marks {
		d.even.marks[i].hash = k.seed.run(k.letters[k.places[(2*i+1)*len(k.places)/(2*evenMarks)]:])
	}
	if k.words() <= shortTextWords {
		d.runs = k.appendRuns(make([]uint32, 0, k.words()), k.seed.run, runLetters)
	}
	return d
}

// appendRuns appends the hash of each run of some width that starts at a word.
func (p *prose) appendRuns(dst []uint32, hash func(letters []byte) uint32, width int) []uint32 {
	for _, at := range p.starts {
		if int(at)+width <= len(p.letters) {
			dst = append(dst, hash(p.letters[at:]))
		}
	}
	return dst
}

// findLongPlaces lists the words that start a long run from boilerplate to boilerplate, with no number in it.
func (k *sketcher) findLongPlaces() {
	k.places = k.places[:0]
	for word, end := k.words()-1, len(k.letters); word >= 0; word-- {
		if at := k.starts[word]; isDigit(k.letters[at]) {
			end = int(at)
		} else if int(at)+2*runLetters <= end && k.isCommon[word] && k.isCommon[k.wordAt(int(at)+2*runLetters-1)] {
			k.places = append(k.places, at)
		}
	}
	slices.Reverse(k.places)
}

// findPlaces lists the words that start a run within some stretches.
func (k *sketcher) findPlaces(within []stretch) {
	k.places = k.places[:0]
	for _, s := range within {
		for word := k.wordAt(s.start); int(k.starts[word])+runLetters <= s.end; word++ {
			k.places = append(k.places, k.starts[word])
		}
	}
}

// findNumbers lists the words that start a run with all of a number in it. It lists none unless the numbers are the text's own part:
// another matter may have the same counter beside a few other words.
func (k *sketcher) findNumbers() {
	k.places = k.places[:0]
	digits := countDigits(k.letters)
	if digits < accountDigits || k.bodyLetters(1) > digits {
		return
	}
	for word, at := range k.starts {
		for next := word; int(at)+runLetters <= len(k.letters) && next < k.words() && k.starts[next+1] <= at+runLetters; next++ {
			if isDigit(k.letters[k.starts[next]]) || !k.isCommon[next] {
				k.places = append(k.places, at)
				break
			}
		}
	}
}

// candidates lie closest at the start, which is what a text that is cut short has left.
func (k *sketcher) candidates(hash func(letters []byte) uint32) []candidate {
	all, spare := make([]candidate, min(candidates, len(k.places))), max(0, len(k.places)-candidates)
	edge := func(i int) int { return i + int(int64(spare)*int64(i*i*i)/(candidates*candidates*candidates)) }
	for i := range all {
		at := int(k.places[(edge(i)+edge(i+1))/2])
		all[i] = candidate{hash(k.letters[at:]), uint32(at), uint32(edge(i+1) - edge(i))}
	}
	return all
}

func (k *sketcher) ofStretch(kind sketchKind, id uint32, s stretch) sketch {
	s.end = min(s.end, s.start+longestStretch)
	digest, first := k.seed.digest(s.of(k.letters)), uint32(0)
	if s.width() >= runLetters {
		first = k.seed.run(s.of(k.letters))
	}
	return sketch{kind: kind, id: id, letters: uint32(s.width()), check: uint32(digest), marks: []mark{{hash: first}, {hash: uint32(digest >> 32)}}}
}

// sketches finishes a draft. sharers counts the texts that have a run.
func (d *draft) sketches(sharers func(run uint32) uint32) []sketch {
	all, own := d.stretches, 0
	for kind := range allRuns {
		if k := d.rarest(kind, sharers); len(k.marks) > 0 {
			all, own = append(all, k), own+int(k.own)*oneIf(kind == ownRuns)
		}
	}
	if len(d.even.marks) > 0 && (len(d.stretches) > 0 || 4*own < 3*d.body) {
		all = append(all, d.even)
	}
	return all
}

// rarity is the weight of a run that so many texts have. It falls steeply, so that a few words of a mail's own outweigh a long disclaimer.
func rarity(sharers uint32) float64 {
	n := float64(sharers)
	return 1 / (n * n * n)
}

// rarest takes marks at even steps of the candidates' rarity. Each stands for those since the last, and is the rarest of them.
func (d *draft) rarest(kind sketchKind, sharers func(run uint32) uint32) sketch {
	all := d.candidates[kind]
	var rarities [candidates]float64
	var rarest, allRarity, allWeight, allWords float64
	for i, c := range all {
		r := rarity(sharers(c.hash))
		rarities[i], rarest = r, max(rarest, r)
		allRarity, allWeight, allWords = allRarity+r, allWeight+r*float64(c.words), allWords+float64(c.words)
	}
	// The first is boilerplate that the sample missed, and the second a form or a header, and no text of common words.
	if rarest < rarity(mostCopies) || kind == longRuns && 4*allRarity < 3*float64(len(all)) {
		return sketch{}
	}
	k := sketch{kind: kind, id: d.id, letters: d.even.letters, check: uint32(d.digest), own: uint32(float64(d.body) * allWeight / rarest / allWords)}
	k.marks = make([]mark, 0, min(len(all), ownMarks))
	var passed, weighed float64
	steps, best, given := 0, 0, 0
	for i, c := range all {
		passed, weighed = passed+rarities[i], weighed+rarities[i]*float64(c.words)
		if rarities[i] > rarities[best] {
			best = i
		}
		if step := int(passed/allRarity*ownMarks + 1e-6); step > steps { // Rounding must not lose the last step.
			weight := int(math.Round(weighed/allWeight*fullWeight)) - given
			k.marks = append(k.marks, mark{all[best].hash, uint8(weight), offsetOf(int(all[best].at), int(k.letters))})
			if len(k.marks) == 1 {
				k.first = all[best].at
			}
			steps, best, given = step, min(i+1, len(all)-1), given+weight
		}
	}
	return k
}
