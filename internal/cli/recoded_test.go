package cli

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/text/encoding/htmlindex"

	"capline/internal/base/must"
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
	t.Parallel()
	const japanese, russian, advised = "契約です。", "Договор", "windows-1252"
	cluster := newIdleCustomer(t)
	for i, c := range []struct {
		first, second encodedExport
		known         int
	}{
		{encodedExport{japanese, "shift_jis", "shift_jis"}, encodedExport{japanese, "shift_jis", advised}, 20},
		{encodedExport{japanese, "shift_jis", advised}, encodedExport{japanese, "utf-8", ""}, 20},
		{encodedExport{japanese, "utf-8", ""}, encodedExport{japanese, "shift_jis", advised}, 20},
		{encodedExport{russian, "utf-8", ""}, encodedExport{japanese, "shift_jis", advised}, 0},
		{encodedExport{russian, "windows-1251", advised}, encodedExport{russian, "utf-8", advised}, 20},
		{encodedExport{russian, "koi8-r", "raw"}, encodedExport{russian, "utf-8", ""}, 20},
		{encodedExport{russian, "utf-8", ""}, encodedExport{russian, "windows-1251", advised}, 20},
		{encodedExport{"Müller", advised, advised}, encodedExport{russian, "utf-8", ""}, 0},
	} {
		firm := cluster.another(i)
		firm.submit(c.first.args(t, 20)...)
		if got := firm.submit(c.second.args(t, 50)...); got.Documents != 50-c.known {
			t.Errorf("%+v: %d were known, and %d kept", c, got.Known, got.Local)
		}
	}
}

// renumbered gives the rows of an export other IDs.
func renumbered(t *testing.T, args []string) []string {
	noError(t, os.WriteFile(args[0], bytes.ReplaceAll(must.Get(os.ReadFile(args[0])), []byte("\nD"), []byte("\nN")), 0o600))
	return args
}

func TestAMisreadExportIsKnownInAnotherEncodingUnderNewIDs(t *testing.T) {
	t.Parallel()
	const russian, advised = "Договор", "windows-1252"
	cluster := newIdleCustomer(t)
	for i, c := range []struct {
		first, second encodedExport
		local         int
	}{
		{encodedExport{russian, "windows-1251", advised}, encodedExport{russian, "utf-8", ""}, 20},
		{encodedExport{russian, "windows-1251", advised}, encodedExport{russian, "koi8-r", "koi8-r"}, 20},
		{encodedExport{russian, "koi8-r", "raw"}, encodedExport{russian, "utf-8", advised}, 20},
		{encodedExport{russian, "utf-8", ""}, encodedExport{russian, "windows-1251", advised}, 20},
		{encodedExport{lostText, "shift_jis", advised}, encodedExport{lostText, "utf-8", ""}, 20},
		{encodedExport{lostText, "utf-8", ""}, encodedExport{lostText, "shift_jis", advised}, 20},
		{encodedExport{russian, "windows-1251", advised}, encodedExport{"Доверие", "utf-8", ""}, 0},
		{encodedExport{"Müller", advised, advised}, encodedExport{"Möller", advised, advised}, 0},
	} {
		firm := cluster.another(i)
		firm.submit(c.first.args(t, 20)...)
		if got := firm.submit(renumbered(t, c.second.args(t, 50))...); got.Local != c.local || got.Documents != 50-c.local {
			t.Errorf("%+v: %d were sent, and %d kept", c, got.Documents, got.Local)
		}
	}
}

func TestALoneSignMakesNoOtherMatterKnown(t *testing.T) {
	t.Parallel()
	cluster := newIdleCustomer(t)
	export := func(id, text, charset string) []string {
		path := filepath.Join(t.TempDir(), "export.csv")
		rows := fmt.Sprintf("id,text\n%[1]s1,letter %[1]s\n%[1]s2,%[2]s\n", id, text)
		noError(t, os.WriteFile(path, must.Get(must.Get(htmlindex.Get(charset)).NewEncoder().Bytes([]byte(rows))), 0o600))
		return []string{path, "--cap", "100%", "--encoding", charset}
	}
	for i, pair := range [][2][]string{
		{export("A", "\ufffd", "utf-8"), export("B", "•", "windows-1252")},
		{export("A", "é", "windows-1252"), export("B", "й", "utf-8")},
	} {
		firm := cluster.another(i)
		firm.submit(pair[0]...)
		if got := firm.submit(pair[1]...); got.Documents != 2 {
			t.Errorf("pair %d: %d of 2 were sent", i, got.Documents)
		}
	}
}

func TestAnExportThatIsMisreadInTwoEncodingsIsKnown(t *testing.T) {
	t.Parallel()
	firm := newIdleCustomer(t)
	firm.submit(encodedExport{"Договор", "windows-1251", "windows-1252"}.args(t, 20)...)
	sent := firm.submit(encodedExport{"Договор", "koi8-r", "windows-1252"}.args(t, 30)...).Documents
	if sent != 10 {
		t.Errorf("%d texts were sent, of which 10 were new", sent)
	}
}
