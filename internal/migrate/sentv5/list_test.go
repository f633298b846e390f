package sentv5

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"capline/internal/base/must"
	"capline/internal/customer/intake"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

var testJob = ident.Job{1}

func document(id, text string) intake.Document { return intake.Document{ID: id, Bytes: []byte(text)} }

func TestATextIsKnownWhateverItsLineEnds(t *testing.T) {
	usual := []string{"Acme®\nsaid\n\nso\n", "Acme®\r\nsaid\r\n\r\nso\r\n"}
	all := append([]string{"\ufeffAcme®\rsaid\r\rso\r", "Acme®\r\r\nsaid\n\r\nso\r", "Acme\n\nsaid\n\nso\n"}, usual...)
	for listVersion, forms := range map[int][2][]string{version: {all, all}, exactVersion: {all[2:], usual}} {
		for _, sent := range forms[0] {
			list := encoded(t, listVersion, api.Secret{1}, nil, document("a", sent))
			for _, again := range forms[1] {
				m := compare(t, list, document("a", again), document("b", again), document("c", "Acme® said no"))
				if !slices.Equal(m.Likeness, []Likeness{Same, Copy, New}) || m.Known != 2 {
					t.Errorf("in version %d, %q after %q is %v", listVersion, again, sent, m.Likeness)
				}
			}
			if !compare(t, list, document("a", sent)).SameSet {
				t.Errorf("in version %d, %q is not the set that it was", listVersion, sent)
			}
		}
	}
}

func TestDocumentsThatWereKeptAreOnTheList(t *testing.T) {
	docs := []intake.Document{document("a", "sent"), document("b", "kept"), document("c", "left")}
	m := compare(t, encoded(t, version, api.Secret{1}, []Fate{Send, Keep, Leave}, docs...), append(docs, document("d", "kept"))...)
	if !slices.Equal(m.Likeness, []Likeness{Same, Kept, New, Copy}) || !slices.Equal(slices.Sorted(slices.Values(m.Withheld)), []uint32{1, 3}) {
		t.Errorf("got %v, and %v withheld", m.Likeness, m.Withheld)
	}
}

func TestABlankDocumentIsKnownOnlyInItsOwnMatter(t *testing.T) {
	list := encoded(t, version, api.Secret{1}, nil, document("1", "one"), document("2", ""), document("3", "three"))
	if m := compare(t, list, document("1", "another matter"), document("2", "")); m.Known != 0 {
		t.Errorf("another matter has %v", m.Likeness)
	}
	if m := compare(t, list, document("1", "one"), document("2", ""), document("4", "")); !slices.Equal(m.Likeness, []Likeness{Same, Same, New}) {
		t.Errorf("the same matter has %v", m.Likeness)
	}
}

func TestATextOfAnEarlierReleaseIsKnownByItsIDAmongOthersOfItsJob(t *testing.T) {
	sent := []intake.Document{document("a", "one\r\ntwo\nthree"), document("b", "plain"), document("c", "")}
	again := []intake.Document{document("a", "one\ntwo\nthree"), document("b", "plain"), document("c", "scanned since"), document("d", "new")}
	if m := compare(t, encoded(t, exactVersion, api.Secret{1}, nil, sent...), again...); !slices.Equal(m.Likeness, []Likeness{Copy, Same, New, New}) || m.Known != 2 {
		t.Errorf("got %v", m.Likeness)
	}
}

func TestAnExactListCountsAKnownID(t *testing.T) {
	list := encoded(t, exactVersion, api.Secret{1}, nil, document("a", strings.Repeat("one\r\ntwo\n", 10)))
	m := compare(t, list, document("a", strings.Repeat("one\ntwo\n", 10)), document("b", "new"))
	if !slices.Equal(m.Likeness, []Likeness{Namesake, New}) {
		t.Errorf("got %v", m.Likeness)
	}
}

// lettersOf has so many texts of random words, each of which wrap gets.
func lettersOf(seed uint64, rows int, wrap func(row int, text string) string) (docs []intake.Document) {
	dice := rand.New(rand.NewPCG(seed, 0))
	for row := range rows {
		text := make([]byte, 1000)
		for i := range text {
			text[i] = "abcdefghijklmnop   "[dice.IntN(19)]
		}
		docs = append(docs, document(fmt.Sprint(row), wrap(row, string(text))))
	}
	return docs
}

func TestAnEditedExportIsKnownUnderAnyIDs(t *testing.T) {
	list := encoded(t, version, api.Secret{1}, nil, lettersOf(1, 100, func(_ int, text string) string { return text })...)
	edited := lettersOf(1, 100, func(_ int, text string) string { return text[:500] + "[REDACTED]" + text[505:] })
	if m := compare(t, list, edited...); m.Known != 100 || slices.Contains(m.Likeness, Same) {
		t.Errorf("got %v", m.Likeness)
	}
	for i := range edited {
		edited[i].ID += "b"
	}
	if m := compare(t, list, edited...); m.Known != 100 {
		t.Errorf("under other IDs %d are known", m.Known)
	}
}

func TestBoilerplateMakesNoOtherMatterKnownHoweverFewDocumentsHaveIt(t *testing.T) {
	const rows = 5000
	footers := lettersOf(3, rows, func(_ int, text string) string { return text[:300] })
	for _, sharers := range []int{rows, 100, 20} {
		wrap := func(row int, text string) string { return text[:200] + string(footers[row/sharers].Bytes) }
		if m := compare(t, encoded(t, version, api.Secret{1}, nil, lettersOf(1, rows, wrap)...), lettersOf(2, rows, wrap)...); m.Known != 0 {
			t.Errorf("with a footer for every %d, %d are known", sharers, m.Known)
		}
	}
}

func TestAShortTextIsNotFoundWithinAWordOrANumber(t *testing.T) {
	list := encoded(t, version, api.Secret{1}, nil, document("a", "page 1"), document("b", "no"))
	if m := compare(t, list, document("a", "page 12"), document("b", "a note")); m.Known != 0 {
		t.Errorf("within others: %v", m.Likeness)
	}
	if m := compare(t, list, document("a", "see page 1 2027"), document("b", "Label:no")); m.Known != 2 {
		t.Errorf("beside others: %v", m.Likeness)
	}
}

func sourceOf(rows int, read func(row uint32) (Document, error)) Source {
	return Source{rows, func(context.Context) func(uint32) (Document, error) { return read }, func(_ context.Context, newVisitor func() Visitor) (err error) {
		for visit, row := newVisitor(), 0; row < rows && err == nil; row++ {
			err = visit(uint32(row), read)
		}
		return err
	}}
}

func indexOf(docs ...intake.Document) *Index {
	return NewIndex(sourceOf(len(docs), func(row uint32) (Document, error) {
		return Document{ID: intake.DigestOfID([]byte(docs[row].ID)), Text: docs[row].Bytes}, nil
	}))
}

func encoded(t testing.TB, listVersion int, key api.Secret, fates []Fate, docs ...intake.Document) List {
	return written(t, List{Version: listVersion, Job: testJob, Key: key, Request: ident.Hash{1}}, indexOf(docs...).source, fates)
}

func compare(t testing.TB, list List, docs ...intake.Document) Match {
	return must.Get(indexOf(docs...).Compare(t.Context(), list))
}
