package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// topics lists the words that speak for each topic. The first wins a tie.
var topics = [...]struct{ name, words string }{
	{"legal", "agreement attorney breach clause contract counsel court lawsuit liability litigation patent settlement"},
	{"finance", "account bank budget credit debt invoice loan mortgage payment profit revenue tax"},
	{"scheduling", "agenda appointment calendar conference deadline meeting postponed reschedule schedule tomorrow"},
	{"technical", "bug code compile database install kernel linux network patch server software version"},
	{"marketing", "bargain click deal discount free guaranteed newsletter offer promotion sale unsubscribe"},
}

// description is the module's, but for its interface. A record is at most result_bytes long, and the summary
// summary_bytes. Every result is padded to that size, so declare no more than is needed. Leave out "each"
// if a record depends on the other documents of its family.
const description = `"each": true, "combine": true, "summarize": true, "fields": ["score", "words", "subject"], "result_bytes": 112, "summary_bytes": 320`

// longestSubject leaves 40 of the 112 bytes for the rest of a record, even if JSON escapes every character.
const longestSubject = 36

// review returns a document's record, which is its label and then a value for each field, and adds it to the totals.
func review(document []byte, totals tally) []any {
	topic, score, words := classify(document)
	totals.add(topic, 1, words)
	return []any{topic, score, words, subject(document)}
}

// subject returns the start of an email's subject in printable ASCII, or nil if it has none.
func subject(document []byte) any {
	var text []byte
	found := false
	for line := range bytes.Lines(document) {
		folded := line[0] == ' ' || line[0] == '\t'
		if len(bytes.TrimSpace(line)) == 0 || found && !folded {
			break
		}
		if !found {
			line, found = bytes.CutPrefix(line, []byte("Subject:"))
		}
		if found {
			text = append(append(text, ' '), bytes.TrimSpace(line)...)
		}
	}
	if !found {
		return nil
	}
	text = bytes.Map(printable, bytes.TrimSpace(text))
	return string(text[:min(len(text), longestSubject)])
}

func printable(r rune) rune {
	if r < ' ' || r > '~' {
		return '?'
	}
	return r
}

// classify returns a document's topic, that topic's share of the votes, and its number of words. It reads bytes,
// not characters, so it takes ASCII words in any encoding that extends ASCII.
func classify(document []byte) (topic string, score float64, words uint64) {
	var cast int
	var votes [len(topics)]int
	word := make([]byte, 0, longestWord+1)
	for i := 0; i <= len(document); i++ {
		if i < len(document) && isLetter(document[i]) {
			if len(word) <= longestWord {
				word = append(word, document[i]|lowerCase)
			}
		} else if len(word) > 0 {
			if topic, known := topicOf[string(word)]; known {
				votes[topic]++
				cast++
			}
			words, word = words+1, word[:0]
		}
	}
	if most := slices.Max(votes[:]); most > 0 {
		return topics[slices.Index(votes[:], most)].name, float64(100*most/cast) / 100, words
	}
	return "other", 0, words
}

const (
	longestWord = 16
	lowerCase   = 'a' - 'A'
)

func isLetter(b byte) bool { return (b|lowerCase)-'a' < 26 }

var topicOf = func() map[string]int {
	index := map[string]int{}
	for i, topic := range topics {
		for word := range strings.FieldsSeq(topic.words) {
			index[word] = i
		}
	}
	return index
}()

// tally is the summary. Adding tallies is associative and commutative, as a
// combine must be.
type tally map[string]count

type count struct{ documents, words uint64 }

const tallyLine = "%s %d documents, %d words\n"

func (t tally) add(topic string, documents, words uint64) {
	t[topic] = count{t[topic].documents + documents, t[topic].words + words}
}

// addRecord counts what review returned, as JSON with no spaces. The customer's machine makes the summary this way, so
// that it follows from the rows. No topic or score has a comma, and cutting is many times faster than decoding.
func (t tally) addRecord(line []byte) error {
	values := strings.SplitN(string(line), ",", 4)
	if len(values) < 4 {
		return errors.New("the record lacks a field")
	}
	words, err := strconv.ParseUint(values[2], 10, 64)
	t.add(strings.Trim(values[0], `["`), 1, words)
	return err
}

func (t tally) merge(printed []byte) error {
	for line := range bytes.Lines(printed) {
		var topic string
		var documents, words uint64
		if _, err := fmt.Sscanf(string(line), tallyLine, &topic, &documents, &words); err != nil {
			return err
		}
		t.add(topic, documents, words)
	}
	return nil
}

// print sorts the topics, so that equal tallies are equal bytes.
func (t tally) print(out io.Writer) error {
	for _, topic := range slices.Sorted(maps.Keys(t)) {
		if _, err := fmt.Fprintf(out, tallyLine, topic, t[topic].documents, t[topic].words); err != nil {
			return err
		}
	}
	return nil
}
