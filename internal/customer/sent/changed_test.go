package sent

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/charmap"

	"capline/internal/base/must"
	"capline/internal/customer/intake"
	"capline/internal/lab/long"
	"capline/internal/proto/api"
)

func cutTo(from, to float64) change {
	return by(func(text string) string { return text[int(from*float64(len(text))):int(to*float64(len(text)))] })
}

func withWordsEdited(oneIn int) change {
	return func(row int, text string) string {
		dice, words := rand.New(rand.NewPCG(uint64(row), 11)), strings.Fields(text)
		for range len(words)/oneIn + 1 {
			words[dice.IntN(len(words))] = someWords(dice, 1)
		}
		return strings.Join(words, " ")
	}
}

func TestAChangedExportIsKnownUnderNewIDsAndAnotherMatterIsNot(t *testing.T) {
	dice := rand.New(rand.NewPCG(0, 0))
	var prompts []string
	for range 7 {
		prompts = append(prompts, someWords(dice, 20)+": *")
	}
	cyrillic := func(dice *rand.Rand, _ int) string {
		return strings.Map(func(r rune) rune { return r + 'а' - 'a' }, strings.ReplaceAll(someWords(dice, 40), " ", ""))
	}
	misread := by(func(text string) string {
		return must.Get(charmap.Windows1252.NewDecoder().String(must.Get(charmap.Windows1251.NewEncoder().String(text)))) + " Is this privileged?"
	})
	for name, c := range map[string]struct {
		writer
		first, again change
	}{
		"edited throughout":              {wordy(100), unchanged, by(strings.NewReplacer("e", "X").Replace)},
		"one word in twenty edited":      {wordy(40, 100, 2000), unchanged, withWordsEdited(20)},
		"copies, restamped on each page": {copied(4), onEachPage("\nACME%07d\n"), onEachPage("\nPROD%07d\n")},
		"cut to half":                    {wordy(30, 100, 2000), unchanged, cutTo(0, 0.5)},
		"cut to its second half":         {wordy(100, 2000), unchanged, cutTo(0.5, 1)},
		"cut to a twentieth":             {wordy(2000), unchanged, cutTo(0, 0.05)},
		"cut, and then sent whole":       {wordy(100, 2000), cutTo(0, 0.3), unchanged},
		"misread and prompted":           {cyrillic, unchanged, misread},
		"prompted, and then read aright": {cyrillic, misread, unchanged},
		"short, without its prompt":      {wordy(3), within(prompts...), unchanged},
		"as ascii() writes it, prompted": {accented, unchanged, by(func(text string) string { return "Classify: " + asPythonsASCII.Replace(text) })},
	} {
		list := encoded(t, api.Secret{1}, nil, c.matter(1, c.first)...)
		if same, other := compare(t, list, renumbered(c.matter(1, c.again))...).Known, compare(t, list, wordy(3, 100).matter(2, c.first)...).Known; same != matterRows || other != 0 {
			t.Errorf("%s: %d are known, and %d of another matter", name, same, other)
		}
	}
}

func TestOneTextThatIsCutOrHasThreeDraftsIsKnownAmongNewOnes(t *testing.T) {
	sent, later := wordy(300).matter(1, unchanged), renumbered(wordy(300).matter(2, unchanged))
	for row := range 3 {
		later[row].Bytes = slices.Concat(sent[0].Bytes[:900], fmt.Append(nil, " draft ", row, " "), sent[0].Bytes[900:])
	}
	later[3].Bytes = sent[50].Bytes[:600]
	if m := compare(t, encoded(t, api.Secret{1}, nil, sent...), later...); m.Known != 4 || slices.Contains(m.Likeness[:4], New) {
		t.Errorf("got %v", m.Likeness)
	}
}

func TestEveryReendorsedMailOfALargeExportIsKnown(t *testing.T) {
	const rows = 2000
	export := func(prefix string) (docs []intake.Document) {
		for row := range rows {
			docs = append(docs, document(fmt.Sprint(prefix, row), onEachLongPage("\n"+prefix+" %07d\n", 110)(row, threadsOf(4, 150, 1)(nil, row))))
		}
		return docs
	}
	if known := compare(t, encoded(t, api.Secret{1}, nil, export("XYZ")...), export("ABC")...).Known; known != rows {
		t.Errorf("%d are known", known)
	}
}

func TestNewNoticesWithFewDigitsAreNew(t *testing.T) {
	forms := wordy(100).matter(1, unchanged)
	for _, each := range []int{10, 50} {
		notice := writer(func(dice *rand.Rand, row int) string {
			return fmt.Sprintf("Ticket %06d: %s Account %06d", dice.IntN(1e6), forms[row/each].Bytes, dice.IntN(1e6))
		})
		list := encoded(t, api.Secret{1}, nil, notice.matter(1, unchanged)...)
		if other, same := compare(t, list, notice.matter(2, unchanged)...).Known, compare(t, list, renumbered(notice.matter(1, within("Classify: *")))...).Known; other != 0 || same != matterRows {
			t.Errorf("with %d of each form, %d new notices are known, and %d prompted ones", each, other, same)
		}
	}
}

// The list has more marks than one search takes, and more rows than runs are counted among.
func TestNoTextIsLostBetweenThePassesOverALargeList(t *testing.T) {
	long.Test(t)
	const rows, every = 400_000, 1000
	export := func(c change, step int) (docs []intake.Document) {
		for row := 0; row < rows; row += step {
			dice, text := rand.New(rand.NewPCG(uint64(row), 3)), make([]byte, 240)
			for i := range text {
				text[i] = "abcdefghijklmnop   "[dice.IntN(19)]
			}
			docs = append(docs, document(fmt.Sprint(step, "-", row), c(row, string(text))))
		}
		return docs
	}
	if known := compare(t, encoded(t, api.Secret{1}, nil, export(unchanged, 1)...), export(cutTo(0, 0.7), every)...).Known; known != rows/every {
		t.Errorf("%d are known", known)
	}
}

// Texts of a few words from a small vocabulary share their bodies by chance.
func TestAGrowingExportOfTerseTextsHasHardlyANewOneKnown(t *testing.T) {
	vocabulary := strings.Fields("attorney privileged invoice payment contract confidential birthday dinner meeting merger the a of report")
	for seed := range uint64(6) {
		var docs []intake.Document
		dice := rand.New(rand.NewPCG(seed, 17))
		for row := range 2000 {
			text := "A memorandum of the firm:"
			for range 1 + dice.IntN(12) {
				text += " " + vocabulary[dice.IntN(len(vocabulary))]
			}
			docs = append(docs, document(fmt.Sprint(row), fmt.Sprint(text, " number ", row)))
		}
		for sent, all := range map[int]int{10: 300, 40: 300, 200: 400, 1000: 2000} {
			if known := compare(t, encoded(t, api.Secret{1}, nil, docs[:sent]...), docs[:all]...).Known - sent; 100*known > all {
				t.Errorf("with seed %d, %d of %d are known beside the first %d", seed, known, all, sent)
			}
		}
		if holders := must.Get(indexOf(docs[:300]...).source.Holders(t.Context(), []uint32{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11})); len(holders) > 0 {
			t.Errorf("with seed %d, %d are kept", seed, len(holders))
		}
	}
}

func TestTextsOfASmallVocabularyAreNewAndTheirCopiesAreNot(t *testing.T) {
	long.Test(t)
	vocabulary := strings.Fields("contract invoice counsel privileged budget meeting family patent draft payment the of and")
	notes := func(seed uint64, count, words int, c change) (docs []intake.Document) {
		dice := rand.New(rand.NewPCG(seed, 0))
		for row := range count {
			text := ""
			for range words {
				text += vocabulary[dice.IntN(len(vocabulary))] + " "
			}
			docs = append(docs, document(fmt.Sprint(seed, "-", row), c(row, text)))
		}
		return docs
	}
	for _, words := range []int{20, 40, 200} {
		for _, count := range []int{1, 5, 20, 60, 300, 2000} {
			list := encoded(t, api.Secret{1}, nil, notes(1, count, words, unchanged)...)
			for _, others := range []int{1, 20, 60, 300, 2000} {
				if known := compare(t, list, notes(uint64(1+others), others, words, unchanged)...).Known; known > 0 {
					t.Errorf("after %d of %d words, %d of %d new ones are known", count, words, known, others)
				}
			}
			if known := compare(t, list, renumbered(notes(1, count, words, within("Classify: * PRD#")))...).Known; known != count {
				t.Errorf("%d of %d prompted copies of %d words are known", known, count, words)
			}
			if known := compare(t, list, renumbered(notes(1, count, words, withWordsEdited(40)))...).Known; 100*known < 95*count {
				t.Errorf("%d of %d edited copies of %d words are known", known, count, words)
			}
		}
	}
}

func TestAHugeTextIsKnownBehindAPromptAndByAPassageWhereItsPiecesMeet(t *testing.T) {
	long.Test(t)
	text := someWords(rand.New(rand.NewPCG(1, 1)), 1_500_000)
	list := encoded(t, api.Secret{1}, []Fate{Keep}, document("a", text))
	if m := compare(t, list, document("b", "See "+text[4<<20-60:][:125]), document("c", "new")); !slices.Equal(m.Withheld, []uint32{0}) {
		t.Errorf("rows %d are withheld", m.Withheld)
	}
	if m := compare(t, encoded(t, api.Secret{1}, nil, document("a", text)), document("b", "Classify: "+text), document("c", text[:1<<20])); m.Known != 2 {
		t.Errorf("got %v", m.Likeness)
	}
}

func TestASmallExportThatComesBackInALargeOneIsKnown(t *testing.T) {
	var others []intake.Document
	for seed := range uint64(10) {
		others = append(others, wordy(4, 100).matter(2+seed, within("* ABC-#"))...)
	}
	for name, c := range map[string]struct {
		writer
		first, again change
	}{
		"short and restamped": {wordy(4), within("* XYZ-#"), within("* ABC-#")},
		"cut short":           {wordy(30, 100), unchanged, cutTo(0, 0.5)},
		"edited":              {wordy(100), unchanged, withWordsEdited(10)},
	} {
		m := compare(t, encoded(t, api.Secret{1}, nil, c.matter(1, c.first)...), renumbered(append(c.matter(1, c.again), others...))...)
		if m.Known != matterRows || slices.Contains(m.Likeness[:matterRows], New) {
			t.Errorf("%s: %d are known", name, m.Known)
		}
	}
}

func TestOneMailThatIsMostlyBoilerplateIsKnownWholeBehindAPrompt(t *testing.T) {
	fields := within(someWords(rand.New(rand.NewPCG(0, 9)), 40) + " *")
	mails := writer(func(dice *rand.Rand, row int) (text string) {
		for range 5 {
			text += fields(row, someWords(dice, 5)) + "\n"
		}
		return text
	})
	sent, later := mails.matter(1, unchanged), renumbered(mails.matter(2, unchanged))
	later[9].Bytes = fmt.Appendf(nil, "%s %s", someWords(rand.New(rand.NewPCG(0, 8)), 40), sent[70].Bytes)
	if m := compare(t, encoded(t, api.Secret{1}, nil, sent...), later...); m.Known != 1 || m.Likeness[9] != Copy {
		t.Errorf("%d are known", m.Known)
	}
}
