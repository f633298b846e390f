package sent

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"capline/internal/base/must"
	"capline/internal/customer/intake"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

var testJob = ident.Job{1}

func document(id, text string) intake.Document { return intake.Document{ID: id, Bytes: []byte(text)} }

func indexOf(docs ...intake.Document) *Index {
	return NewIndex(Source{Rows: len(docs), Reader: func(context.Context) func(uint32) (Document, error) {
		return func(row uint32) (Document, error) {
			return Document{ID: intake.DigestOfID([]byte(docs[row].ID)), Text: docs[row].Bytes}, nil
		}
	}})
}

func encoded(t testing.TB, key api.Secret, fates []Fate, docs ...intake.Document) []byte {
	book := &Book{key: key, dir: t.TempDir()}
	path := filepath.Join(book.dir, "list")
	must.Get(0, book.WriteList(t.Context(), path, testJob, indexOf(docs...), Contents{Fates: fates, Request: ident.Hash{1}}))
	return must.Get(os.ReadFile(path))
}

func saved(t testing.TB, data []byte) (List, error) {
	path := filepath.Join(t.TempDir(), "list")
	if err := os.WriteFile(path, data, 0o600); err != nil {
		t.Fatal(err)
	}
	return ReadList(path, testJob)
}

func compare(t testing.TB, list []byte, docs ...intake.Document) Match {
	return must.Get(indexOf(docs...).Compare(t.Context(), must.Get(saved(t, list))))
}

func TestATextIsKnownWhateverItsLineEnds(t *testing.T) {
	usual := []string{"Acme®\nsaid\n\nso\n", "Acme®\r\nsaid\r\n\r\nso\r\n"}
	all := append([]string{"\ufeffAcme®\rsaid\r\rso\r", "Acme®\r\r\nsaid\n\r\nso\r", "Acme\n\nsaid\n\nso\n"}, usual...)
	for _, sent := range all {
		list := encoded(t, api.Secret{1}, nil, document("a", sent))
		for _, again := range all {
			m := compare(t, list, document("a", again), document("b", again), document("c", "Acme® said no"))
			if !slices.Equal(m.Likeness, []Likeness{Same, Copy, New}) || m.Known != 2 {
				t.Errorf("%q after %q is %v", again, sent, m.Likeness)
			}
		}
		if !compare(t, list, document("a", sent)).SameSet {
			t.Errorf("%q is not the set that it was", sent)
		}
	}
}

func TestDocumentsThatWereKeptAreOnTheList(t *testing.T) {
	docs := []intake.Document{document("a", "sent"), document("b", "kept"), document("c", "left")}
	m := compare(t, encoded(t, api.Secret{1}, []Fate{Send, Keep, Leave}, docs...), append(docs, document("d", "kept"))...)
	if !slices.Equal(m.Likeness, []Likeness{Same, Kept, New, Copy}) || !slices.Equal(slices.Sorted(slices.Values(m.Withheld)), []uint32{1, 3}) {
		t.Errorf("got %v, and %v withheld", m.Likeness, m.Withheld)
	}
}

func TestABlankDocumentIsKnownOnlyInItsOwnMatter(t *testing.T) {
	list := encoded(t, api.Secret{1}, nil, document("1", "one"), document("2", ""), document("3", "three"))
	if m := compare(t, list, document("1", "another matter"), document("2", "")); m.Known != 0 {
		t.Errorf("another matter has %v", m.Likeness)
	}
	if m := compare(t, list, document("1", "one"), document("2", ""), document("4", "")); !slices.Equal(m.Likeness, []Likeness{Same, Same, New}) {
		t.Errorf("the same matter has %v", m.Likeness)
	}
}

func TestNoFlippedBitHidesADocument(t *testing.T) {
	book, doc := &Book{key: api.Secret{7}, dir: t.TempDir()}, document("a", "text")
	path := filepath.Join(book.dir, "list")
	sound := encoded(t, book.key, nil, doc)
	for bit := range 8 * len(sound) {
		if at := bit / 8; at%64 > 0 && bytes.HasPrefix(sound[at:], make([]byte, 32)) { // Some of the padding stands for all.
			continue
		}
		data := slices.Clone(sound)
		data[bit/8] ^= 1 << (bit % 8)
		if err := os.WriteFile(path, data, 0o600); err != nil {
			t.Fatal(err)
		}
		l, err := ReadList(path, testJob)
		if err != nil || !book.vouchesFor(l) {
			continue
		}
		if m, err := indexOf(doc).Compare(t.Context(), l); err == nil {
			t.Errorf("this passes with %d known: %q", m.Known, data)
		}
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
	list := encoded(t, api.Secret{1}, nil, lettersOf(1, 100, func(_ int, text string) string { return text })...)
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
		if m := compare(t, encoded(t, api.Secret{1}, nil, lettersOf(1, rows, wrap)...), lettersOf(2, rows, wrap)...); m.Known != 0 {
			t.Errorf("with a footer for every %d, %d are known", sharers, m.Known)
		}
	}
}

func TestAShortTextIsNotFoundWithinAWordOrANumber(t *testing.T) {
	list := encoded(t, api.Secret{1}, nil, document("a", "page 1"), document("b", "no"))
	if m := compare(t, list, document("a", "page 12"), document("b", "a note")); m.Known != 0 {
		t.Errorf("within others: %v", m.Likeness)
	}
	if m := compare(t, list, document("a", "see page 1 2027"), document("b", "Label:no")); m.Known != 2 {
		t.Errorf("beside others: %v", m.Likeness)
	}
}

func TestAListsLengthDoesNotShowOneDocumentsForms(t *testing.T) {
	length := func(text string) int {
		return len(encoded(t, api.Secret{1}, nil, document("a", "plain"), document("b", text)))
	}
	if plain := length("other"); length("") != plain || length("le café est servi dans le salon") != plain {
		t.Error("a list's length follows its texts")
	}
}

func TestTheLostListOfAJobThatNobodyReadStopsASubmit(t *testing.T) {
	key := api.Secret{7}
	book := &Book{key: key, index: api.ListIndex{Key: PublicOf(key), Uploads: []api.Upload{{Job: testJob, Listed: true, Released: true}}}}
	none := func(ident.Job) bool { return false }
	if err := book.CatchUp(t.Context(), Allowance{FreshBudget: true}, none); api.CodeOf(err) != api.Refused {
		t.Errorf("got %v", err)
	}
	if err := book.CatchUp(t.Context(), Allowance{SendKept: []ident.Job{testJob}}, none); err != nil {
		t.Errorf("with the job named, got %v", err)
	}
}
