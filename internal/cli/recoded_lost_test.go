package cli

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/japanese"

	"capline/internal/base/must"
)

// lostText has 81, 8D, 8F and 90 in Shift-JIS, which Windows-1252 lacks.
const lostText = "商品の製造は行いません。"

// loadFormats have a header, and a row of a number and a text.
var loadFormats = map[string][2]string{
	"CSV":        {"id,text\r\n", "D%d,%s %[1]d\r\n"},
	"JSON Lines": {"", `{"id":"D%d","text":"%s %[1]d"}` + "\n"},
	"DAT":        {"\xfeid\xfe\x14\xfetext\xfe\r\n", "\xfeD%d\xfe\x14\xfe%s %[1]d\xfe\r\n"},
}

func loadFileOf(format string, rows int, text func(row int) string) []byte {
	content := []byte(loadFormats[format][0])
	for row := range rows {
		content = fmt.Appendf(content, loadFormats[format][1], row, text(row))
	}
	return content
}

func savedAs(t *testing.T, content []byte) string {
	path := filepath.Join(t.TempDir(), "export")
	noError(t, os.WriteFile(path, content, 0o600))
	return path
}

// pipedAs takes no more than a pipe holds.
func pipedAs(t *testing.T, content []byte) string {
	if runtime.GOOS != "linux" {
		t.Skip("it names open files as Linux does")
	}
	r, w, err := os.Pipe()
	noError(t, err)
	t.Cleanup(func() { _ = r.Close() })
	must.Get(w.Write(content))
	noError(t, w.Close())
	return fmt.Sprint("/dev/fd/", r.Fd())
}

func TestRowsThatLoseBytesAreNotSentAgainInAnyFormatOrThroughAPipe(t *testing.T) {
	t.Parallel()
	cluster, customers := newIdleCustomer(t), 0
	shiftJIS := must.Get(japanese.ShiftJIS.NewEncoder().String(lostText))
	for way, give := range map[string]func(*testing.T, []byte) string{"named": savedAs, "piped": pipedAs} {
		for format := range loadFormats {
			customers++
			firm := cluster.another(customers)
			t.Run(way+" "+format, func(t *testing.T) {
				firm.t = t
				firm.submit(encodedExport{lostText, "utf-8", ""}.args(t, 20)...)
				grown := give(t, loadFileOf(format, 50, func(int) string { return shiftJIS }))
				if got := firm.submit(grown, "--cap", "100%", "--only-new", "--encoding", "windows-1252"); got.Documents != 30 {
					t.Errorf("%d were sent, %d known and %d kept", got.Documents, got.Known, got.Local)
				}
			})
		}
	}
}

func TestAFewLostBytesMakeNoOtherMatterKnown(t *testing.T) {
	t.Parallel()
	firm := newIdleCustomer(t)
	firm.submit(encodedExport{lostText, "utf-8", ""}.args(t, 20)...)
	for format := range loadFormats {
		other := loadFileOf(format, 20, func(row int) string { return format + " caf\xe9" + strings.Repeat("\x9d", row%5/4) })
		if got := firm.submit(savedAs(t, other), "--cap", "100%", "--encoding", "windows-1252"); got.Documents != 20 {
			t.Errorf("%s: %d were sent", format, got.Documents)
		}
	}
}

func TestADATThatIsReadWithNoEncodingSharesItsBudgetWithOtherReadings(t *testing.T) {
	t.Parallel()
	cluster := newIdleCustomer(t)
	shiftJIS := must.Get(japanese.ShiftJIS.NewEncoder().String(lostText))
	dat := func(encoding string) func(int) []string {
		return func(rows int) []string {
			return []string{savedAs(t, loadFileOf("DAT", rows, func(int) string { return shiftJIS })), "--cap", "100%", "--only-new", "--encoding", encoding}
		}
	}
	modern := func(rows int) []string { return encodedExport{lostText, "utf-8", ""}.args(t, rows) }
	for i, exports := range [][2]func(int) []string{{modern, dat("")}, {dat(""), modern}, {dat(""), dat("")}, {dat(""), dat("windows-1252")}, {dat("iso-8859-15"), dat("")}} {
		firm := cluster.another(i)
		firm.submit(exports[0](20)...)
		if got := firm.submit(exports[1](50)...); got.Documents != 30 {
			t.Errorf("pair %d: %d were sent, %d known and %d kept", i, got.Documents, got.Known, got.Local)
		}
	}
}

func TestAReplacementCharacterThatAFileHoldsMakesNoOtherMatterKnown(t *testing.T) {
	t.Parallel()
	firm := newIdleCustomer(t)
	firm.submit(encodedExport{"the lease", "utf-8", ""}.args(t, 20)...)
	dat := savedAs(t, bytes.Replace(loadFileOf("DAT", 20, func(int) string { return "file" }), []byte("text"), []byte("TextPath"), 1))
	for row := range 20 {
		noError(t, os.WriteFile(filepath.Join(filepath.Dir(dat), fmt.Sprint("file ", row)), fmt.Append(nil, "\ufffd agenda ", row), 0o600))
	}
	folder := t.TempDir()
	for row := range 20 {
		noError(t, os.WriteFile(filepath.Join(folder, fmt.Sprint("D", row)), fmt.Append(nil, "\ufffd minutes ", row), 0o600))
	}
	for _, args := range [][]string{{dat}, {folder, "--encoding", "windows-1252"}, encodedExport{"\ufffd budget", "utf-8", "windows-1252"}.args(t, 20)} {
		if got := firm.submit(append(args, "--cap", "100%")...); got.Documents != 20 || got.Existing {
			t.Errorf("%v: %d were sent", args, got.Documents)
		}
	}
}

func TestARowIsKnownThoughAByteOfItsLettersIsADATsLineBreak(t *testing.T) {
	t.Parallel()
	cluster := newIdleCustomer(t)
	// Each has the byte AE in a letter. A | is a line break, and lineBreak how the DAT file has it.
	for i, c := range []struct{ text, charset, lineBreak string }{
		{"女士您好，水电费", "gbk", ""},
		{"女士您好|水电费", "gbk", "\xae"},
		{"우리 회사의|문서 관리", "euc-kr", "\r\n"},
		{"Договор|поставки", "ibm866", "\n"},
		{"すぐに|すぐ", "shift_jis", "\xae"},
	} {
		firm := cluster.another(i)
		firm.submit(savedAs(t, loadFileOf("JSON Lines", 20, func(int) string { return strings.ReplaceAll(c.text, "|", `\n`) })), "--cap", "100%")
		charset := must.Get(htmlindex.Get(c.charset))
		lines := strings.Split(c.text, "|")
		for i, line := range lines {
			lines[i] = must.Get(charset.NewEncoder().String(line))
		}
		dat := savedAs(t, loadFileOf("DAT", 50, func(int) string { return strings.Join(lines, c.lineBreak) }))
		if got := firm.submit(dat, "--cap", "100%", "--only-new", "--newline-mark", "®"); got.Local != 20 || got.Documents != 30 {
			t.Errorf("%+v: %d were known, and %d sent", c, got.Local, got.Documents)
		}
	}
}
