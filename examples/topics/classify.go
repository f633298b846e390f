package main

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"slices"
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

// classify returns a document's topic and its number of words. It reads bytes,
// not characters, so it takes ASCII words in any encoding that extends ASCII.
func classify(document []byte) (topic string, words uint64) {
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
			}
			words, word = words+1, word[:0]
		}
	}
	if most := slices.Max(votes[:]); most > 0 {
		return topics[slices.Index(votes[:], most)].name, words
	}
	return "other", words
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
