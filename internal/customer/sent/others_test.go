package sent

import (
	"context"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"capline/internal/base/must"
	"capline/internal/customer/intake"
	"capline/internal/proto/api"
)

// inTwoForms has some documents, each with the text of its row in others as a further form.
func inTwoForms(docs, others []intake.Document) *Index {
	s := indexOf(docs...).source
	newReader := s.Reader
	s.HasOthers, s.Reader = true, func(ctx context.Context) func(uint32) (Document, error) {
		read := newReader(ctx)
		return func(row uint32) (Document, error) {
			doc, err := read(row)
			doc.Others = [][]byte{others[row].Bytes}
			return doc, err
		}
	}
	return NewIndex(s)
}

func listOf(t testing.TB, x *Index, c Contents) List {
	book := &Book{key: api.Secret{1}, dir: t.TempDir()}
	path := filepath.Join(book.dir, "list")
	must.Get(0, book.WriteList(t.Context(), path, testJob, x, c))
	return must.Get(ReadList(path, testJob))
}

func TestADocumentIsKnownInEitherForm(t *testing.T) {
	raw, decoded := wordy(60).matter(1, unchanged), wordy(60).matter(2, unchanged)
	kept := Contents{Fates: slices.Repeat([]Fate{Keep}, matterRows)}
	for name, c := range map[string]struct{ first, again *Index }{
		"decoded later": {indexOf(raw...), inTwoForms(decoded, raw)},
		"raw later":     {inTwoForms(decoded, raw), indexOf(raw...)},
	} {
		m := must.Get(c.again.Compare(t.Context(), listOf(t, c.first, kept)))
		if withheld := slices.Compact(slices.Sorted(slices.Values(m.Withheld))); len(withheld) != matterRows || slices.Max(m.Likeness) != Copy || m.Known != matterRows {
			t.Errorf("%s: %d are known, and %d withheld", name, m.Known, len(withheld))
		}
	}
}

func TestTheRecordOfTheRowsComesBackFromAList(t *testing.T) {
	record := strings.Repeat("a row's record ", 1000)
	list := listOf(t, indexOf(document("a", "text")), Contents{Matter: func(api.Secret) (int, func(io.Writer) error) {
		return len(record), func(w io.Writer) error {
			_, err := io.WriteString(w, record)
			return err
		}
	}})
	var got []byte
	must.Get(0, list.ReadMatter(func(r io.Reader) (err error) {
		got, err = io.ReadAll(r)
		return err
	}))
	if string(got) != record {
		t.Errorf("%d of %d bytes came back", len(got), len(record))
	}
}

func TestAFooterThatManyMailsHaveAttachedMakesNoneKnownAndAContractDoes(t *testing.T) {
	contract := wordy(600).matter(9, unchanged)[0].Bytes
	// Every other row of an extracted batch is an attachment.
	batch := func(seed uint64, attached []byte, isExtracted bool) *Index {
		mails := renumbered(wordy(60).matter(seed, unchanged))
		return NewIndex(Source{Rows: matterRows, HasOthers: true, Reader: func(context.Context) func(uint32) (Document, error) {
			return func(row uint32) (Document, error) {
				doc := Document{ID: seed<<32 | uint64(row), Text: mails[row].Bytes, IsAttachment: isExtracted && row%2 == 1}
				if doc.IsAttachment {
					doc.Text = attached
				} else if !isExtracted {
					doc.Others = [][]byte{doc.Text, attached}
				}
				return doc, nil
			}
		}})
	}
	for _, isExtracted := range []bool{false, true} {
		for attached, isKnown := range map[string]bool{"Sent from my iPhone": false, string(contract[:300]): false, string(contract): true} {
			m := must.Get(batch(2, []byte(attached), isExtracted).Compare(t.Context(), listOf(t, batch(1, []byte(attached), isExtracted), Contents{})))
			if (m.Known > 0) != isKnown {
				t.Errorf("with %d bytes attached, %d are known (extracted: %v)", len(attached), m.Known, isExtracted)
			}
			kept := listOf(t, batch(1, []byte(attached), isExtracted), Contents{Fates: slices.Repeat([]Fate{Keep}, matterRows)})
			if m := must.Get(batch(2, []byte(attached), isExtracted).Compare(t.Context(), kept)); len(m.Withheld) < matterRows/2 {
				t.Errorf("with %d kept bytes attached, %d are withheld (extracted: %v)", len(attached), len(m.Withheld), isExtracted)
			}
		}
	}
}
