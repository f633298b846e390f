package sent

import (
	"context"
	"slices"

	"github.com/zeebo/xxh3"
)

// boilerplate is what a sample shows many texts of an input to have: prompts, endorsements, headers' fields, disclaimers and forms.
// The rest of a text is its body. A phrase is a run at the start or the end of a word, or the few words that a text starts or ends with.
// In a phrase any number is like any other, unless it is as long as an account's.
type boilerplate struct {
	phrases *multimap
	words   *vocabulary
}

const (
	// mostCopies is how many different texts may have a phrase that is no boilerplate, as custodians' copies and a thread's mails do.
	mostCopies = 8
	// accountDigits is more than a counter or a Bates number has.
	accountDigits = 9
)

var phraseSeed = seed{0xa0761d6478bd642f, 0xe7037ed1a0b428db}

// eachSampled shows rows that are spread over the input, until visit has spent about a budget on them.
func (s Source) eachSampled(ctx context.Context, budget, mostRows int, visit func(row int, doc Document) (spent int)) error {
	const leastRows = 32
	read, spent := s.Reader(ctx), 0
	// Rows rise, so each takes a stride that spreads what is left of the sample over what is left of the input.
	for row, taken := 0, 1; row < s.Rows; taken++ {
		doc, err := read(uint32(row))
		if err != nil {
			return err
		}
		spent += visit(row, doc)
		room := min(mostRows-taken, (budget-spent)/(spent/taken+1))
		row += max(1, (s.Rows-row)/max(1, room, leastRows-taken))
	}
	return ctx.Err()
}

// endsOf bounds the work that a huge text brings to a sample.
func endsOf(text []byte) []byte {
	const endBytes = 128 << 10
	if len(text) <= 2*endBytes {
		return text
	}
	return slices.Concat(text[:endBytes], text[len(text)-endBytes:])
}

func sampleBoilerplate(ctx context.Context, s Source) (*boilerplate, error) {
	const mostPhrases, mostRows = 3 << 20, 1 << 12
	var r reading
	var all []uint64 // Each has a phrase, a bit for one at a text's end, and the number of its text.
	seen, texts, words := map[uint64]bool{}, 0, new(vocabulary)
	var mail cover
	next := 0
	err := s.eachSampled(ctx, mostPhrases, mostRows, func(row int, doc Document) int {
		before, followsMail := len(all), doc.mayBeInSource() && row == next
		if !followsMail {
			mail.reset()
		}
		next = row + 1
		doc.Text = endsOf(doc.Text)
		for form := range r.formsOf(doc) {
			r.set(endsOf(form))
			if whole := xxh3.Hash(r.letters); !seen[whole] {
				seen[whole] = true
				words.add(&r.prose, uint16(texts+1))
				r.eachPhrase(func(phrase uint32, isEnd bool, _, _ int) {
					if !doc.mayBeInSource() {
						mail.add(phrase)
					} else if mail.standsFor(phrase, row) {
						return
					}
					all = append(all, uint64(phrase)<<32|uint64(oneIf(isEnd))<<31|uint64(texts))
				})
			}
		}
		texts += oneIf(len(all) > before)
		return len(all) - before
	})
	slices.Sort(all)
	all = slices.Compact(all)
	// In a small input, most texts are enough. A word or two at an end take more, since many start with "The".
	least := min(mostCopies+1, max(3, texts/2+1))
	needed := [...]int{least, max(least, texts/8)}
	var common []uint32
	for n := 0; len(all) > 0; all = all[n:] {
		for n = 1; n < len(all) && all[n]>>31 == all[0]>>31; {
			n++
		}
		if n >= needed[all[0]>>31&1] {
			common = append(common, uint32(all[0]>>32))
		}
	}
	b := &boilerplate{newMultimap(len(common)), words}
	for _, phrase := range common {
		b.phrases.add(phrase, 1, 1)
	}
	return b, err
}

func oneIf(is bool) int {
	if is {
		return 1
	}
	return 0
}

// A stretch is a part of a text's letters.
type stretch struct{ start, end int }

func (s stretch) width() int               { return s.end - s.start }
func (s stretch) of(letters []byte) []byte { return letters[s.start:s.end] }

// A reading has one text at a time, for one goroutine.
type reading struct {
	prose
	former former
	// skeleton has the letters with one digit for each number, and joints has where its words start.
	skeleton []byte
	joints   []int32
	isCommon []bool
	// body has, after findBody, the stretches that are no boilerplate.
	body []stretch
}

// eachPhrase shows each with the words that it covers.
func (r *reading) eachPhrase(visit func(phrase uint32, isEnd bool, first, last int)) {
	skeleton, joints, words := r.skeleton[:0], r.joints[:0], r.words()
	for i := range words {
		word := r.letters[r.starts[i]:r.starts[i+1]]
		if joints = append(joints, int32(len(skeleton))); isDigit(word[0]) && len(word) < accountDigits {
			skeleton = append(skeleton, '0')
		} else {
			skeleton = append(skeleton, word...)
		}
	}
	joints = append(joints, int32(len(skeleton)))
	r.skeleton, r.joints = skeleton, joints
	for i, first, last := 0, 0, 0; i < words; i++ {
		if start := int(joints[i]); start+runLetters <= len(skeleton) {
			for last = max(last, i); last+1 < words && int(joints[last+2]) <= start+runLetters; {
				last++
			}
			visit(phraseSeed.run(skeleton[start:]), false, i, last)
		} else {
			visit(uint32(xxh3.HashSeed(skeleton[start:], 1)), true, i, words-1)
		}
		if end := int(joints[i+1]); end >= runLetters {
			for first < i && int(joints[first]) < end-runLetters {
				first++
			}
			visit(phraseSeed.run(skeleton[end-runLetters:]), false, first, i)
		} else {
			visit(uint32(xxh3.HashSeed(skeleton[:end], 2)), true, 0, i)
		}
	}
}

func (r *reading) findBody(b *boilerplate) {
	r.isCommon = append(r.isCommon[:0], make([]bool, r.words())...)
	r.eachPhrase(func(phrase uint32, _ bool, first, last int) {
		if b.phrases.has(phrase) {
			for i := first; i <= last; i++ {
				r.isCommon[i] = true
			}
		}
	})
	r.body = r.body[:0]
	for i, isCommon := range r.isCommon {
		if isCommon {
			continue
		} else if i == 0 || r.isCommon[i-1] {
			r.body = append(r.body, stretch{start: int(r.starts[i])})
		}
		r.body[len(r.body)-1].end = int(r.starts[i+1])
	}
}

// bodyLetters counts those in stretches of at least some width.
func (r *reading) bodyLetters(width int) (count int) {
	for _, s := range r.body {
		if s.width() >= width {
			count += s.width()
		}
	}
	return count
}

// bodyWithin counts those in a stretch.
func (r *reading) bodyWithin(other stretch) (count int) {
	first, _ := slices.BinarySearchFunc(r.body, other.start, func(s stretch, at int) int { return s.end - at })
	for _, s := range r.body[first:] {
		if s.start >= other.end {
			break
		}
		count += min(s.end, other.end) - max(s.start, other.start)
	}
	return count
}
