package cli

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/unicode/norm"

	"capline/internal/base/must"
	"capline/internal/customer/intake"
	"capline/internal/lab/clustertest"
)

// A script has letters, what stands between its words, some boilerplate, and the legacy charsets that can spell it.
type script struct {
	name, letters, space, footer string
	charsets                     []string
}

var scripts = []script{
	{"English", "aabcdeeefghiiklmnooprsttu", " ", "This message is confidential, and is meant for its addressee alone.", []string{"windows-1252"}},
	{"French", "aabcdeeefgiilmnooprsstuuvéè", " ", "Ce message est personnel, et réservé à son seul destinataire.", []string{"windows-1252", "macintosh"}},
	{"Russian", "аабвгдеежзиклмнооппрстуыя", " ", "Это сообщение конфиденциально и предназначено только адресату.", []string{"windows-1251", "koi8-r", "ibm866"}},
	{"Japanese", "のはをにがでとします契約商品製造会社担当者請求書支払期限確認報告", "", "このメールは機密情報を含みます。宛先以外の方は削除してください。", []string{"shift_jis", "euc-jp"}},
	{"Chinese", "的一是不了人我在有他中大上到合同公司文件付款日期水先生女士", "", "本文件的一切均不可外泄，只供收件人本人使用。", []string{"gbk", "big5"}},
	{"Thai", "กขคงจชดตทนบปพมยรลวสหอาเแโ", "", "ข้อความนี้เป็นความลับและส่งถึงผู้รับที่ระบุไว้เท่านั้น", []string{"windows-874"}},
}

const resavedRows = 60

// matter has texts of two words, of a line, and of a page. Half of them end in boilerplate that has the document's number.
func (s script) matter(dice *rand.Rand) (texts []string) {
	letters := []rune(s.letters)
	for row := range resavedRows {
		var text strings.Builder
		for word := range [...]int{2, 9, 150}[row%3] {
			for range 4 + dice.IntN(3) {
				text.WriteRune(letters[dice.IntN(len(letters))])
			}
			text.WriteString([...]string{s.space, "\n"}[word%8/7])
		}
		if row%2 == 0 {
			fmt.Fprintf(&text, "\n%s %d %[1]s\n", s.footer, row)
		}
		texts = append(texts, text.String())
	}
	return texts
}

var (
	respacings = []func(string) string{
		strings.Clone, strings.TrimSpace, strings.NewReplacer("\n", "\r\n").Replace, strings.NewReplacer("\n", " ").Replace,
		strings.NewReplacer("\n", "").Replace, strings.NewReplacer(" ", " \t", "\n", "\n\n").Replace,
	}
	prefixes = []string{"", "", "Q: ", "Is this responsive?\n\n", "You are a careful lawyer. Say in one word whether the following is privileged:"}
	suffixes = []string{"", "", "\nCONFIDENTIAL", " [end]", "\n\nAnswer with yes or no, and give the reason for your answer in one sentence."}
)

// save writes a table in a way that the dice choose, and returns the arguments that read it, rightly or not.
func (s script) save(t *testing.T, dice *rand.Rand, texts []string, id string, isWrapped bool) (args []string, how string) {
	respacing, prefix, suffix := dice.IntN(len(respacings)), "", ""
	if isWrapped {
		prefix, suffix = prefixes[dice.IntN(len(prefixes))], suffixes[dice.IntN(len(suffixes))]
	}
	saved := append([]string{"utf-8", "utf-16le"}, s.charsets...)[dice.IntN(2+len(s.charsets))]
	read := saved
	if !isWrapped && !strings.HasPrefix(saved, "utf") {
		read = []string{saved, "windows-1252", "windows-1251", "raw"}[dice.IntN(4)]
	}
	form := norm.NFC
	if saved == "utf-8" && dice.IntN(3) == 0 {
		form = norm.NFD
	}
	rows := [][]string{{"id", "text"}}
	for row, text := range texts {
		rows = append(rows, []string{fmt.Sprint(id, row), form.String(prefix + respacings[respacing](text) + suffix)})
	}
	var table bytes.Buffer
	noError(t, csv.NewWriter(&table).WriteAll(rows))
	path := savedAs(t, must.Get(must.Get(htmlindex.Get(saved)).NewEncoder().Bytes(table.Bytes())))
	if in, refused := intake.Scan(t.Context(), path, intake.Options{Encoding: read}); refused != nil { // A wrong encoding may show itself.
		read = saved
	} else {
		noError(t, in.Close())
	}
	return []string{path, "--cap", "100%", "--encoding", read}, fmt.Sprintf("%s read as %s, spacing %d, between %q and %q", saved, read, respacing, prefix, suffix)
}

func TestAResavedTableNeverGetsASecondBudgetAndAnotherMatterIsSent(t *testing.T) {
	t.Parallel()
	cluster := newIdleCustomer(t)
	for seed := range uint64(8 * len(scripts)) {
		// A prompt is known under the same IDs, and a wrong encoding under any.
		dice, s, isWrapped := rand.New(rand.NewPCG(seed, 35)), scripts[seed/2%uint64(len(scripts))], seed%2 == 0
		firm, texts := cluster.another(seed), s.matter(dice)
		args, first := s.save(t, dice, texts, "D", isWrapped)
		firm.submit(args...)
		for range 4 {
			id := "D"
			if !isWrapped && dice.IntN(2) == 0 {
				id = "N"
			}
			// With --only-new, one row that is missed is sent.
			args, again := s.save(t, dice, texts, id, isWrapped)
			if code, _ := firm.runUntil(0, append([]string{"submit", "--only-new"}, args...)...); firm.countUploads() != 1 || code != exitHeld && code != exitOK {
				t.Fatalf("seed %d, %s: after %s, %s exits with %d, and there are %d uploads", seed, s.name, first, again, code, firm.countUploads())
			}
		}
		args, again := s.save(t, dice, s.matter(dice), "D", isWrapped)
		if other := firm.submit(args...); other.Documents != resavedRows || other.Existing {
			t.Errorf("seed %d, %s: after %s, another matter in %s sent %d", seed, s.name, first, again, other.Documents)
		}
	}
}

func TestSpacesAroundAnIDComeBackAndGiveNoSecondBudget(t *testing.T) {
	t.Parallel()
	export := func(id, prompt string) string {
		var lines []byte
		for row, text := range scripts[0].matter(rand.New(rand.NewPCG(1, 41))) {
			lines = fmt.Appendf(lines, `{"id":"`+id+`","text":%q}`+"\n", row, prompt+text)
		}
		return savedAs(t, lines)
	}
	firm := newIdleCustomer(t)
	id := firm.submit(export(" D%d ", ""), "--cap", "100%").ID.String()
	firm.run(exitHeld, "submit", export("D%d", "Is this responsive? "), "--cap", "100%")
	firm.run(exitOK, "cancel", id)
	if rows := firm.run(exitOK, "finish", id, export("D%d", ""), "--json"); !strings.Contains(rows, `"id":" D7 "`) {
		t.Errorf("the rows are %.200s", rows)
	}
}

func TestFilesWhoseNamesStartWithASpaceAreKnownToTheLastReleasesList(t *testing.T) {
	t.Parallel()
	folder := func(prompt string) string {
		dir := t.TempDir()
		for row, text := range scripts[0].matter(rand.New(rand.NewPCG(2, 41))) {
			noError(t, os.WriteFile(filepath.Join(dir, fmt.Sprintf(" m%d.txt", row)), []byte(prompt+text), 0o600))
		}
		return dir
	}
	firm := newIdleCustomer(t)
	firm.submitWith(clustertest.Release(t, "73d01d6"), folder(""), "--cap", "100%")
	firm.run(exitHeld, "submit", folder("Is this responsive? "), "--cap", "100%")
}
