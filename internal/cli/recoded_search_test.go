package cli

import (
	"bytes"
	"os"
	"strings"
	"testing"

	"capline/internal/base/must"
)

// resavedExport sends a misread export, and returns the arguments for it as UTF-8, with its first rows edited.
func resavedExport(t *testing.T, submit func(args []string), words, rows, edited int) []string {
	text := strings.Repeat("Договор ", words)
	submit(encodedExport{text, "windows-1251", "windows-1252"}.args(t, rows))
	args := encodedExport{text, "utf-8", ""}.args(t, rows)
	lines := bytes.SplitAfter(must.Get(os.ReadFile(args[0])), []byte("\n"))
	for i := range edited {
		lines[1+i] = bytes.Replace(lines[1+i], []byte("Договор"), []byte("Проект"), 1)
	}
	noError(t, os.WriteFile(args[0], bytes.Join(lines, nil), 0o600))
	return args
}

func TestRecodedRowsAreKnownAfterManyEditedOnes(t *testing.T) {
	t.Parallel()
	cluster := newIdleCustomer(t)
	for i, c := range []struct{ words, rows, edited int }{{1, 400, 300}, {1000, 20, 10}, {1000, 40, 39}} {
		firm := cluster.another(i)
		args := resavedExport(t, func(args []string) { firm.submit(args...) }, c.words, c.rows, c.edited)
		if got := firm.submit(args...); got.Local != c.rows-c.edited {
			t.Errorf("%+v: %d were known", c, got.Local)
		}
	}
}

func TestARowIsKnownWhicheverBytesItsReadingLost(t *testing.T) {
	t.Parallel()
	const text = "商品の製造は行いません。" // Shift-JIS has 81, 8D, 8F and 90 in it, which Windows-1252 lacks.
	firm := newIdleCustomer(t)
	firm.submit(encodedExport{text, "utf-8", ""}.args(t, 20)...)
	if got := firm.submit(encodedExport{text, "shift_jis", "windows-1252"}.args(t, 50)...); got.Local != 20 {
		t.Errorf("%d were known, and %d sent", got.Local, got.Documents)
	}
}
