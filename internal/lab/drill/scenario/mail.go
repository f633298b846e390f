package scenario

import (
	"fmt"
	"math"
	"slices"
	"strings"
)

// A mailWriter makes up messages that repeat themselves about as much as real ones do: in their headers,
// in the frequencies of their words, and by quoting each other.
type mailWriter struct {
	dice  Dice
	words []string
	text  []byte
	// lines are those of the thread so far.
	lines []string
}

// mailText returns at least so many bytes of mail.
func mailText(dice Dice, size int) []byte {
	const rareWords = 5000
	w := mailWriter{dice: dice, words: slices.Clone(vocabulary)}
	syllables := strings.Fields("re con de in ter al com pro ex ing tion ment er ed ly sta per ti ca ma na lo si ver por")
	for range rareWords {
		word := ""
		for range 2 + w.below(2) {
			word += syllables[w.below(len(syllables))]
		}
		w.words = append(w.words, word)
	}
	for len(w.text) < size {
		w.thread()
	}
	return w.text
}

func (w *mailWriter) below(n int) int { return int(w.dice.Uint64() % uint64(n)) }

// word follows Zipf's law.
func (w *mailWriter) word() string {
	return w.words[int(math.Pow(float64(len(w.words)), w.dice.Float()))-1]
}

func (w *mailWriter) phrase(words int) string {
	phrase := w.word()
	for range words - 1 {
		phrase += " " + w.word()
	}
	return phrase
}

func (w *mailWriter) thread() {
	const mostMessages, mostLines, quotedShare = 3, 24, 0.3
	subject, host := w.phrase(5), w.word()+".example.com"
	w.lines = w.lines[:0]
	for range 1 + w.below(mostMessages) {
		w.header(subject, host)
		for _, line := range w.lines {
			if w.dice.Chance(quotedShare) {
				w.text = fmt.Appendf(w.text, "> %s\n", line)
			}
		}
		for range 2 + w.below(mostLines) {
			w.lines = append(w.lines, w.phrase(8+w.below(5)))
			w.text = append(append(w.text, w.lines[len(w.lines)-1]...), '\n')
		}
	}
}

func (w *mailWriter) header(subject, host string) {
	date := fmt.Sprintf("%d Aug 2002 %02d:%02d:%02d +0100", 1+w.below(28), w.below(24), w.below(60), w.below(60))
	w.text = fmt.Appendf(w.text, "\nReceived: from %s ([192.0.2.%d]) by mail.example.org with ESMTP id %X; %s\n"+
		"Message-Id: <%x@%[1]s>\nFrom: %[6]s@%[1]s\nTo: %[7]s@example.org\nSubject: %[8]s\nDate: %[4]s\n"+
		"MIME-Version: 1.0\nContent-Type: text/plain; charset=us-ascii\n\n",
		host, w.below(256), w.below(1<<30), date, w.dice.Uint64(), w.word(), w.word(), subject)
}
