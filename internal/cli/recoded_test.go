package cli

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/text/encoding/htmlindex"

	"capline/internal/base/must"
	"capline/internal/lab/knownbugs"
)

// An encodedExport has a text, which it is saved in one charset with, and read under another.
type encodedExport struct{ text, saved, read string }

func (e encodedExport) args(t *testing.T, rows int) []string {
	content := []byte("id,text\r\n")
	for i := range rows {
		content = fmt.Appendf(content, "D%d,%s %d\r\n", i, e.text, i)
	}
	path := filepath.Join(t.TempDir(), "export.csv")
	noError(t, os.WriteFile(path, must.Get(must.Get(htmlindex.Get(e.saved)).NewEncoder().Bytes(content)), 0o600))
	return []string{path, "--cap", "100%", "--only-new", "--encoding", e.read}
}

func TestARowIsKnownWhicheverEncodingItIsSavedInOrReadUnder(t *testing.T) {
	const japanese, russian, advised = "契約です。", "Договор", "windows-1252"
	cluster := newIdleCustomer(t)
	for i, c := range []struct {
		first, second encodedExport
		known, local  int
	}{
		{encodedExport{japanese, "shift_jis", "shift_jis"}, encodedExport{japanese, "shift_jis", advised}, 20, 0},
		{encodedExport{japanese, "shift_jis", advised}, encodedExport{japanese, "utf-8", ""}, 20, 0},
		{encodedExport{japanese, "utf-8", ""}, encodedExport{japanese, "shift_jis", advised}, 20, 0},
		{encodedExport{russian, "utf-8", ""}, encodedExport{japanese, "shift_jis", advised}, 0, 0},
		{encodedExport{russian, "windows-1251", advised}, encodedExport{russian, "utf-8", advised}, 20, 0},
		{encodedExport{russian, "koi8-r", "raw"}, encodedExport{russian, "utf-8", ""}, 20, 0},
		{encodedExport{russian, "utf-8", ""}, encodedExport{russian, "windows-1251", advised}, 20, 0},
		{encodedExport{"Müller", advised, advised}, encodedExport{russian, "utf-8", ""}, 0, 0},
	} {
		firm := cluster.another(i)
		firm.submit(c.first.args(t, 20)...)
		if got := firm.submit(c.second.args(t, 50)...); got.Known != c.known || got.Local != c.local {
			t.Errorf("%+v: %d were known, and %d kept", c, got.Known, got.Local)
		}
	}
}

func TestKnownAMisreadExportIsNewInAnotherEncodingUnderNewIDs(t *testing.T) {
	firm := newIdleCustomer(t)
	firm.submit(encodedExport{"Договор", "windows-1251", "windows-1252"}.args(t, 20)...)
	again := encodedExport{"Договор", "utf-8", ""}.args(t, 20)
	noError(t, os.WriteFile(again[0], bytes.ReplaceAll(must.Get(os.ReadFile(again[0])), []byte("\nD"), []byte("\nN")), 0o600))
	sent := firm.submit(again...).Documents
	knownbugs.Expect(t, "misread-export-under-new-ids", sent > 0, fmt.Sprint(sent, " of its 20 texts were sent again"))
}
