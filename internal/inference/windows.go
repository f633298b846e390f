package inference

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// The values of "long". With neither, a document that does not fit is declined.
const (
	cutLong   = "cut"
	inWindows = "windows"
)

const (
	usualWindows = 128
	mostWindows  = 4096
	// The next window begins with the last overlap-th of a window.
	overlap = 8
	// usualWindowBytes is where the search for a window's length begins.
	usualWindowBytes = 4096
)

// errTooLong has the module print tooLongLine in the place of a record.
var errTooLong = errors.New("the document or its other columns are too long for the model")

const tooLongLine = "too long"

// settleLong fills in the defaults. Without fields, a long document has always been cut.
func (p *params) settleLong() error {
	switch {
	case p.Long != "" && p.Long != cutLong && p.Long != inWindows:
		return fmt.Errorf(`"long" must be %q or %q`, inWindows, cutLong)
	case p.MaxWindows != 0 && p.Long != inWindows:
		return errors.New(`"max_windows" needs "long": "windows"`)
	case p.MaxWindows < 0 || p.MaxWindows > mostWindows:
		return fmt.Errorf(`"max_windows" must be 1 to %d`, mostWindows)
	case p.Long == "" && p.Fields == nil:
		p.Long = cutLong
	case p.Long == inWindows:
		p.MaxWindows = cmp.Or(p.MaxWindows, usualWindows)
	}
	return nil
}

// runWindows runs every window, whatever the others answered, so that the time tells nothing of where an answer lies.
func runWindows(t task, text string, most int) answer {
	windows, err := windowsOf(text, t.fits, most)
	if err != nil {
		return answer{err: err}
	}
	answers, at, counted := make([]answer, len(windows)), 0, 0
	for i, w := range windows {
		at, counted = at+utf8.RuneCountInString(text[counted:w.start]), w.start
		if answers[i] = runChecked(t, text[w.start:w.end]); answers[i].err != nil {
			return answers[i]
		}
		answers[i].at = at
	}
	return t.merge(answers)
}

// An extent is the bytes of a text from start up to end.
type extent struct{ start, end int }

// windowsOf covers a text with overlapping windows that each fit.
func windowsOf(text string, fits func(string) bool, most int) (windows []extent, _ error) {
	for start, size := 0, usualWindowBytes; len(windows) < most; {
		size = longestFit(text[start:], fits, size)
		end := start + size
		windows = append(windows, extent{start, end})
		if end == len(text) {
			return windows, nil
		} else if size == 0 {
			break
		}
		start += cmp.Or(breakBefore(text[start:], size-size/overlap), size)
	}
	return nil, errTooLong
}

// longestFit returns the length of a beginning that fits, and is within a 32nd of the longest that ends at a break.
// Tokens have no places in the text, so it searches, from a guess.
func longestFit(text string, fits func(string) bool, guess int) int {
	const precision = 32
	best, low, high := 0, 0, len(text)+1
	for step := guess/precision + 1; high-low > 1+low/precision || high > len(text) && low < len(text); step *= 4 {
		guess = min(guess, len(text))
		if end := breakBefore(text, guess); fits(text[:end]) {
			best, low, guess = end, guess, guess+step
		} else {
			high, guess = guess, guess-step
		}
		if guess <= low || guess >= high {
			guess, step = (low+high)/2, step/4
		}
	}
	return best
}

// breakBefore moves a place in a text back to the start of a word, or of a character if no word starts near it.
func breakBefore(text string, at int) int {
	if at == len(text) {
		return at
	}
	for at > 0 && !utf8.RuneStart(text[at]) {
		at--
	}
	const near = 16 // The share of the text before the place that may be given up.
	from := at - at/near
	if gap := strings.LastIndexFunc(text[from:at], unicode.IsSpace); gap >= 0 {
		_, size := utf8.DecodeRuneInString(text[from+gap:])
		return from + gap + size
	}
	return at
}

// A ranking has the labels that win over all others in a document's windows, the strongest first. In JSON one may stand alone.
type ranking []string

func (r *ranking) UnmarshalJSON(raw []byte) error {
	var one string
	if json.Unmarshal(raw, &one) == nil {
		*r = ranking{one}
		return nil
	}
	if json.Unmarshal(raw, (*[]string)(r)) != nil {
		return fmt.Errorf("%.40s must be a string, or a list of strings", raw)
	}
	return nil
}

// check has no default for windows, since the order of the labels need not be that of their weight.
func (r ranking) check(labels []string, long string) error {
	if r == nil && long == inWindows {
		return fmt.Errorf(`windows may disagree, so say which label then counts, as in "wins": %q, or "wins": [] for that of the surest window`, labels[0])
	}
	for _, label := range r {
		if !slices.Contains(labels, label) {
			return fmt.Errorf(`"wins" names %q, which is not among the labels %q`, label, labels)
		}
	}
	return nil
}

// winner returns the surest window of those that gave the strongest label. If none gave a ranked one, it is the
// window that came nearest to the first, so that documents' scores for that label are in the order of their best windows.
// A label past those given means no answer, and loses to any.
func (r ranking) winner(labels []string, windows []answer) answer {
	weigh := func(a answer) (rank int, score float32) {
		switch {
		case a.label >= len(labels):
			rank = len(r) + 1
		case slices.Contains(r, labels[a.label]):
			return slices.Index(r, labels[a.label]), a.scores[a.label]
		default:
			rank = len(r)
		}
		if len(r) == 0 {
			return rank, a.scores[a.label]
		}
		return rank, a.scores[slices.Index(labels, r[0])]
	}
	return slices.MinFunc(windows, func(a, b answer) int {
		rankOfA, scoreOfA := weigh(a)
		rankOfB, scoreOfB := weigh(b)
		return cmp.Or(cmp.Compare(rankOfA, rankOfB), cmp.Compare(scoreOfB, scoreOfA))
	})
}
