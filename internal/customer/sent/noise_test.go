package sent

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/zeebo/xxh3"

	"capline/internal/base/must"
	"capline/internal/customer/intake"
	"capline/internal/proto/api"
)

// notes returns a batch of texts that are all made of the same few words.
func notes(batch uint64, count int) (docs []intake.Document) {
	words, dice := strings.Fields("contract invoice counsel privileged budget meeting family patent draft payment the of and"), rand.New(rand.NewPCG(batch, 2))
	for row := range count {
		text := make([]string, 40)
		for i := range text {
			text[i] = words[dice.IntN(len(words))]
		}
		docs = append(docs, document(fmt.Sprint(batch, "-", row), strings.Join(text, " ")))
	}
	return docs
}

// What counts is the vocabulary of the input, and not that of the one text.
func TestAShortBodyTellsATextHoweverFewWordsThatTextHas(t *testing.T) {
	const body = "privileged invoice patent counsel meeting payment privileged invoice "
	for _, frame := range []string{
		strings.Repeat("contract budget draft family ", 8),
		"this message and whatever came with it are meant for the addressee alone, so tell us at once should it have reached somebody else by some mistake ",
	} {
		dice := rand.New(rand.NewPCG(1, 2))
		sent, again := []intake.Document{document("sent", frame+body)}, []intake.Document{document("again", body+frame)}
		for row := range 199 {
			sent = append(sent, document(fmt.Sprint("sent", row), frame+someWords(dice, 7)))
			again = append(again, document(fmt.Sprint("new", row), someWords(dice, 7)+" "+frame))
		}
		list := encoded(t, api.Secret{1}, nil, sent...)
		if m := compare(t, list, again...); m.Likeness[0] == New || m.Known != 1 {
			t.Errorf("within %q it is %v, and %d are known", frame, m.Likeness[0], m.Known)
		}
	}
}

// Few words give few stretches, so among many texts made of them a short one comes again by chance.
func TestWhereAllTextsHaveFewWordsOnlyALongStretchIsNoChance(t *testing.T) {
	docs := notes(1, 2000)
	r := &rowSearch{search: &search{source: indexOf(docs...).source, expected: 100_000 * ownMarks}}
	r.common = must.Get(sampleBoilerplate(t.Context(), r.source))
	for _, c := range []struct {
		text     string
		isChance bool
	}{
		{"privileged invoice patent counsel meeting payment privileged invoice", true},
		{"please shred the ledgers before auditors arrive", false},
		{string(docs[0].Bytes), false},
	} {
		if r.set([]byte(c.text)); r.couldRecur(stretch{0, len(r.letters)}) != c.isChance {
			t.Errorf("that %q could recur is not %v", c.text, c.isChance)
		}
	}
}

func TestALongRunCountsAtItsWholeLengthAgainstChance(t *testing.T) {
	docs := notes(1, 2000)
	r := &rowSearch{search: &search{source: indexOf(docs...).source, expected: 3_000_000 * ownMarks}}
	r.common = must.Get(sampleBoilerplate(t.Context(), r.source))
	r.set(docs[0].Bytes)
	hits := []hit{{at: 0}, {at: 64}, {at: 128}}
	for kind, isChance := range map[sketchKind]bool{ownRuns: true, longRuns: false} {
		if r.couldRecur((&wanted{kind: kind}).runsOf(hits)...) != isChance {
			t.Errorf("that three runs of kind %d could recur is not %v", kind, isChance)
		}
	}
}

// It logs how many notes count as sent when each of 18 batches is compared with those before, and how many endorsed or edited ones are known.
func TestMeasureNotes(t *testing.T) {
	if *corpora == "" {
		t.Skip("it runs with -corpora")
	}
	var lists []List
	alarms, first := 0, xxh3.HashString(*split)
	for batch := range uint64(18) {
		docs := notes(first+batch, 6000)
		for _, l := range lists {
			alarms += must.Get(indexOf(docs...).Compare(t.Context(), l)).Known
		}
		lists = append(lists, must.Get(saved(t, encoded(t, api.Secret{1}, nil, docs...))))
	}
	again := notes(first+18, 6000)
	for row, doc := range notes(first, 100) {
		again[row].Bytes = append(doc.Bytes, "\nPRD-0001"...)
	}
	known := must.Get(indexOf(again...).Compare(t.Context(), lists[0])).Known
	if t.Logf("%d false alarms, and %d known of 100 stamped among 5,900 new", alarms, known); alarms > 0 || known < 95 {
		t.Fail()
	}
}

// BenchmarkNoise records 4,000 binary documents of 1 kB, and compares as many others.
func BenchmarkNoise(b *testing.B) {
	dice := rand.New(rand.NewPCG(0, 0))
	noise := func() (docs []intake.Document) {
		for row := range 4000 {
			text := fmt.Appendf(nil, "document %x", dice.Uint64())
			for range 125 {
				text = binary.LittleEndian.AppendUint64(text, dice.Uint64())
			}
			docs = append(docs, intake.Document{ID: fmt.Sprint(row), Bytes: text})
		}
		return docs
	}
	first, second := noise(), noise()
	for b.Loop() {
		compare(b, encoded(b, api.Secret{1}, nil, first...), second...)
	}
}
