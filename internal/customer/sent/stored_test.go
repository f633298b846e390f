package sent

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"reflect"
	"testing"
	"testing/iotest"

	"capline/internal/base/must"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

func TestSketchesOfEveryKindAreReadAsTheyWereWrittenAndACutOneIsAnError(t *testing.T) {
	all := []sketch{
		{kind: ownRuns, fate: Keep, id: 7, letters: 300, own: 200, check: math.MaxUint32, first: 12, marks: []mark{{1, 2, 3}, {math.MaxUint32, 253, 255}}},
		{kind: longRuns, letters: math.MaxUint32, own: 1 << 20, check: 5, first: 1 << 30, marks: make([]mark, math.MaxUint8)},
		{kind: allRuns, id: 9, letters: 90, marks: []mark{{hash: 4}, {hash: 5}}},
		{kind: wholeBody, fate: Keep, letters: 17, check: 6, marks: []mark{{hash: 0}, {hash: 8}}},
	}
	var stream []byte
	for _, k := range all {
		stream = k.appendTo(stream)
	}
	read := 0
	err := eachSketch(iotest.OneByteReader(bytes.NewReader(stream)), func(k sketch) error {
		if !reflect.DeepEqual(k, all[read]) {
			t.Errorf("%+v is read as %+v", all[read], k)
		}
		read++
		return nil
	})
	if err != nil || read != len(all) {
		t.Errorf("%d were read: %v", read, err)
	}
	if err := eachSketch(bytes.NewReader(stream[:len(stream)-1]), func(sketch) error { return nil }); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("a stream that is cut short gives %v", err)
	}
}

func TestABorrowedOrPublishedListOutlastsItsJobsCopy(t *testing.T) {
	sent := document("D1", "The contract and the invoice are both attached.")
	for name, take := range map[string]func(*Book, List){
		"borrowed":  func(b *Book, l List) { b.Borrow(func(ident.Job) (List, bool) { return l, true }) },
		"published": func(b *Book, l List) { must.Get(0, b.AddPublished(l)) },
	} {
		list, book := must.Get(saved(t, encoded(t, api.Secret{1}, nil, sent))), must.Get(OpenLocal(t.TempDir()))
		book.key, book.index.Uploads = api.Secret{1}, []api.Upload{{Job: testJob, Listed: true, StoredBy: ident.Hash{1}}}
		take(book, list)
		must.Get(0, os.Remove(list.path)) // Its job has opened.
		own, found, _ := book.Find(testJob)
		if m, err := indexOf(sent).Compare(t.Context(), own); !found || err != nil || m.Known != 1 {
			t.Errorf("a list that was %s is found: %v, and knows %d: %v", name, found, m.Known, err)
		}
	}
}

func TestAShortTextsRunsAreCountedAlikeWithoutReadingItAgain(t *testing.T) {
	docs := wordy(30).matter(1, func(row int, text string) string {
		return fmt.Sprint(text, " and what the group of ", row/4, " has in common with nobody else")
	})
	sketches := func(source Source) (all []sketch) {
		common := must.Get(sampleBoilerplate(t.Context(), source))
		b := &batch{source: source, rows: make([]uint32, source.Rows), seed: phraseSeed, fateOf: func(uint32) Fate { return Send }}
		must.Get(0, b.draft(t.Context(), common))
		for range 2 {
			counts := must.Get(b.countCandidates(t.Context()))
			for _, forms := range b.drafts {
				all = append(all, forms[0].sketches(counts.sharers)...)
				forms[0].runs = nil // The second count reads each text again.
			}
		}
		return all
	}
	if all := sketches(indexOf(docs...).source); len(all) < 2*len(docs) || !reflect.DeepEqual(all[:len(all)/2], all[len(all)/2:]) {
		t.Errorf("the two counts give other sketches, of %d", len(all))
	}
}

func TestAListIsFoundWhileItsOwnSubmitMovesItToTheBook(t *testing.T) {
	data := encoded(t, api.Secret{1}, nil, document("D1", "The contract and the invoice are both attached."))
	for round := range 50 {
		dir, list := t.TempDir(), must.Get(saved(t, data))
		own, other, settled := must.Get(OpenLocal(dir)), must.Get(OpenLocal(dir)), make(chan error, 1)
		settle := func() { settled <- errors.Join(own.AddPublished(list), os.Remove(list.path)) }
		if round == 0 {
			settle()
		} else {
			go settle()
		}
		if err := errors.Join(other.AddUnsettled(testJob, list.path), <-settled); err != nil || !other.Has(testJob) {
			t.Fatalf("the list is found: %t, with %v", other.Has(testJob), err)
		}
	}
}
