package sentv5

import (
	"fmt"
	"strings"
	"testing"

	"golang.org/x/text/encoding/htmlindex"

	"capline/internal/base/must"
	"capline/internal/customer/intake"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

// asOtherMatter counts the rows that stay known once the customer has said that the input is another matter.
// It demands that so many were held until then.
func (m Match) asOtherMatter(t *testing.T, held int) int {
	t.Helper()
	if m.Known != held {
		t.Errorf("%d rows are held, and not %d", m.Known, held)
	}
	m.dropNamesakes()
	return m.Known
}

// sure counts the rows that no flag for another matter would send.
func (m Match) sure() int { return m.Known - m.Namesakes }

func TestPromptedTextsOfTheLastReleaseAreKnownAndAnotherMatterIsNot(t *testing.T) {
	plain := func(_ int, text string) string { return "Dear Sir, " + text + "." }
	list := encoded(t, unsketchedVersion, api.Secret{1}, nil, lettersOf(1, 200, plain)...)
	for _, form := range []string{
		"Classify this:\n%[2]s", "%[2]s\n\nCONFIDENTIAL", "<doc>%[2]s</doc> Answer in a word.", "Document %[1]d: %[2]s", "%[2]s BATES-%[1]d",
		"Document %04[1]d of the matter:\n%[2]s\nEnd of %04[1]d", strings.Repeat("A long prompt. ", 600) + "%[2]s",
	} {
		wrap := func(row int, text string) string { return fmt.Sprintf(form, row, plain(row, text)) }
		if same, other := compare(t, list, lettersOf(1, 300, wrap)...).asOtherMatter(t, 200), compare(t, list, lettersOf(2, 300, wrap)...).asOtherMatter(t, 200); same != 200 || other != 0 {
			t.Errorf("as %.50q, %d are known, and %d of another matter", form, same, other)
		}
	}
}

func TestTextsOfTheLastReleaseAreKnownInATemplate(t *testing.T) {
	for _, end := range []string{"", "\n", "\r\n"} {
		plain := func(_ int, text string) string { return "Dear Sir, " + text + "." + end }
		list := encoded(t, unsketchedVersion, api.Secret{1}, nil, lettersOf(1, 20, plain)...)
		for _, form := range []string{
			"Classify this:\n%[2]s", "<doc>%[2]s</doc>", "Custodian: %[1]s\n<doc>%[2]s</doc> Answer in a word.", "Classify this: %[2]s (kept by %[1]s)",
		} {
			wrap := func(row int, text string) string {
				return fmt.Sprintf(form, strings.Repeat(string(rune('a'+row)), 3+row), strings.TrimSpace(plain(row, text)))
			}
			if same, other := compare(t, list, lettersOf(1, 20, wrap)...).asOtherMatter(t, 20), compare(t, list, lettersOf(2, 20, wrap)...).asOtherMatter(t, 20); same != 20 || other != 0 {
				t.Errorf("trimmed of %q and as %q, %d are known, and %d of another matter", end, form, same, other)
			}
		}
	}
}

func TestMisreadTextsOfTheLastReleaseAreKnownUnderNewIDs(t *testing.T) {
	// export has rows that were saved in one charset, and read under another.
	export := func(word, prefix, savedIn, readUnder string, rows int) Source {
		return sourceOf(rows, func(row uint32) (Document, error) {
			doc := Document{ID: intake.DigestOfID(fmt.Append(nil, prefix, row))}
			doc.Text = must.Get(must.Get(htmlindex.Get(savedIn)).NewEncoder().Bytes(fmt.Append(nil, word, " ", row)))
			if charset, err := htmlindex.Get(readUnder); err == nil {
				doc.Saved, doc.Text = doc.Text, appendDecoded(nil, charset.NewDecoder(), doc.Text)
			}
			return doc, nil
		})
	}
	for _, c := range []struct{ word, other, savedThen, readThen, savedNow, readNow string }{
		{"Договор", "Доверие", "windows-1251", "windows-1252", "utf-8", ""},
		{"Договор", "Доверие", "windows-1251", "cp1252", "koi8-r", "koi8-r"},
		{"Договор", "Доверие", "koi8-r", "raw", "utf-8", "windows-1252"},
		{"Договор", "Доверие", "utf-8", "", "windows-1251", "windows-1252"},
		{"契約書。", "請求書。", "shift_jis", "windows-1252", "utf-8", ""},
		{"契約書。", "請求書。", "utf-8", "", "shift_jis", "windows-1252"},
		{"Müller", "Möller", "utf-8", "windows-1252", "utf-8", ""},
	} {
		list := written(t, List{Version: unsketchedVersion, Job: testJob, Request: ident.Hash{1}, Encoding: c.readThen}, export(c.word, "A", c.savedThen, c.readThen, 20), nil)
		for word, want := range map[string]int{c.word: 20, c.other: 0} {
			if m := must.Get(NewIndex(export(word, "B", c.savedNow, c.readNow, 50)).Compare(t.Context(), list)); m.Known != want {
				t.Errorf("%+v: %d rows with %q are known", c, m.Known, word)
			}
		}
	}
}
