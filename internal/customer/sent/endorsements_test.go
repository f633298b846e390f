package sent

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/charmap"

	"capline/internal/base/must"
	"capline/internal/proto/api"
)

// onEachPage puts an endorsement, with a number for its %d, after each fifty words.
func onEachPage(endorsement string) change {
	return func(row int, text string) (pages string) {
		for page := range slices.Chunk(strings.Fields(text), 50) {
			pages += strings.Join(page, " ") + fmt.Sprintf(endorsement, 10_000*row+len(pages))
		}
		return pages
	}
}

// copied has each of its texts in so many rows.
func copied(rows int) writer {
	return func(_ *rand.Rand, row int) string { return someWords(rand.New(rand.NewPCG(uint64(row/rows), 7)), 150) }
}

func TestEndorsedCopiesWithinAnUploadAreOneText(t *testing.T) {
	for i, c := range []change{
		within("* PRD#"), within("*", "*\nSMITH-000#", "JONES_#.002 *", "*\n\nHIGHLY CONFIDENTIAL LEE 000#\n", "* prd#"), onEachPage("\nCONFIDENTIAL ACME%07d\n"),
		within("*\nPage # of the production"), within("*", "Confidential - Attorneys' Eyes Only\r\n*\r\nSMITH-000#", "*\nProduced by Smith & Co, no. #\fPage 1 of 1\n", "*\nConfidential SMITH-000#"),
		func(row int, text string) string { return text[:60] + fmt.Sprint("\nConfidential, page ", row) },
		func(row int, text string) string { return []string{text, strings.ToUpper(text)}[row%2] + " AB 17" },
	} {
		if texts := slices.Compact(must.Get(indexOf(copied(10).matter(1, c)...).source.EndorsedTexts(t.Context()))); len(texts) != matterRows/10 {
			t.Errorf("under change %d there are %d texts", i, len(texts))
		}
	}
	if texts := slices.Compact(must.Get(indexOf(wordy(0).matter(1, within("Please pay invoice INV-000#"))...).source.EndorsedTexts(t.Context()))); len(texts) != matterRows {
		t.Errorf("short texts count as %d", len(texts))
	}
}

func TestCopiesAreOneTextWhateverTheLanguageOfTheirEndorsements(t *testing.T) {
	for _, rows := range []int{2, 10, matterRows} {
		if texts := slices.Compact(must.Get(indexOf(copied(rows).matter(1, within("*\nSeite # der Vorlage"))...).source.EndorsedTexts(t.Context()))); len(texts) != matterRows/rows {
			t.Errorf("%d letters count as %d", matterRows/rows, len(texts))
		}
	}
	mailboxes := within("Aus dem Postfach von Meier\n*", "*\nboîte de réception de Dupont", "*", "*\nversión núm. #\n")
	if texts := slices.Compact(must.Get(indexOf(copied(4).matter(1, mailboxes)...).source.EndorsedTexts(t.Context()))); len(texts) != matterRows/4 {
		t.Errorf("with custodians' lines there are %d texts", len(texts))
	}
	table := writer(func(dice *rand.Rand, _ int) (text string) {
		for range 20 {
			text += fmt.Sprintln("item", dice.IntN(1000), "costs", dice.IntN(1000), "dollars")
		}
		return "These are the prices that were agreed at the last meeting of the board.\n" + text
	})
	if texts := slices.Compact(must.Get(indexOf(table.matter(1, unchanged)...).source.EndorsedTexts(t.Context()))); len(texts) != matterRows {
		t.Errorf("tables of figures count as %d", len(texts))
	}
}

// threads has mails, and a reply that quotes each.
func threads(_ *rand.Rand, row int) string {
	return strings.Repeat(copied(1)(nil, 1000+row)+"\n> ", row%2) + copied(2)(nil, row)
}

func TestAnExportIsKnownWhateverItsBatesNumbers(t *testing.T) {
	for i, c := range [][2]change{
		{within("*\nSMITH000#", "*\nJONES000#", "*\nLEE000#", "*\nKAY000#", "*\nWOLF000#", "*\nDOE000#", "*\nPAK000#"), within("*\nPROD5000#")},
		{onEachPage("\nACME%07d\n"), onEachPage("\fprod-%09d\n")},
		{unchanged, onEachPage("\nACME%07d\n")},
	} {
		list := encoded(t, api.Secret{1}, nil, writer(threads).matter(1, c[0])...)
		if same, other := compare(t, list, renumbered(writer(threads).matter(1, c[1]))...).Known, compare(t, list, wordy(150).matter(2, c[0])...).Known; same != matterRows || other != 0 {
			t.Errorf("under change %d, %d are known, and %d of another matter", i, same, other)
		}
	}
}

func TestACopyWithANumberOnEachPageHoldsAKeptText(t *testing.T) {
	holders := must.Get(indexOf(copied(2).matter(1, onEachPage("\nACME%07d\n"))...).source.Holders(t.Context(), []uint32{4}))
	if len(holders) != 1 || holders[5] != 4 {
		t.Errorf("got %v", holders)
	}
}

func TestNoticesOfOneFormAreToldApartByTheirNumbers(t *testing.T) {
	list := encoded(t, api.Secret{1}, nil, copied(matterRows).matter(1, within("* REF1000#"))...)
	for form, want := range map[string]int{"* REF2000#": 0, "Classify: * REF1000#": matterRows} {
		if m := compare(t, list, renumbered(copied(matterRows).matter(1, within(form)))...); m.Known != want {
			t.Errorf("as %q, %d are known", form, m.Known)
		}
	}
}

func TestATextThatIsMisreadAndEndorsedIsKnown(t *testing.T) {
	cyrillic := writer(func(dice *rand.Rand, _ int) string {
		return strings.Map(func(r rune) rune { return r + 'а' - 'a' }, strings.ReplaceAll(someWords(dice, 40), " ", ""))
	})
	misread := by(func(text string) string {
		return must.Get(charmap.Windows1252.NewDecoder().String(must.Get(charmap.Windows1251.NewEncoder().String(text)))) + " CONFIDENTIAL"
	})
	list := encoded(t, api.Secret{1}, nil, cyrillic.matter(1, unchanged)...)
	if same, other := compare(t, list, renumbered(cyrillic.matter(1, misread))...).Known, compare(t, list, cyrillic.matter(2, misread)...).Known; same != matterRows || other != 0 {
		t.Errorf("%d are known, and %d of another matter", same, other)
	}
}

func TestATextWithTheSameBatesNumbersIsKnownInAnyLayout(t *testing.T) {
	paged := onEachPage("\nACME-%07d\n")
	list := encoded(t, api.Secret{1}, nil, writer(threads).matter(1, paged)...)
	for i, layout := range []*strings.Replacer{strings.NewReplacer("\n", " "), strings.NewReplacer("-", " "), strings.NewReplacer("\n", `\n`)} {
		again := writer(threads).matter(1, func(row int, text string) string { return "Classify: " + layout.Replace(paged(row, text)) })
		if known := compare(t, list, renumbered(again)...).Known; known != matterRows {
			t.Errorf("in layout %d, %d are known", i, known)
		}
	}
}

func TestNoticesOfManyFormsAreToldApartByTheirAccountLines(t *testing.T) {
	notices := writer(func(dice *rand.Rand, row int) string {
		return fmt.Sprintf("%s\nINV-%08d\n%s", copied(10)(nil, row), dice.IntN(1e8), copied(10)(nil, 1000+row))
	})
	if m := compare(t, encoded(t, api.Secret{1}, nil, notices.matter(1, unchanged)...), renumbered(notices.matter(2, unchanged))...); m.Known != 0 {
		t.Errorf("%d new notices are known", m.Known)
	}
}

func TestAPlaceholderThatIsLetGoTakesItsEndorsedCopiesAndNoSecretAlong(t *testing.T) {
	const slip = "Document produced in native format."
	docs := wordy(40).matter(1, func(row int, text string) string {
		if row < 20 {
			text = slip
		} else if row == 20 {
			text = "PIN 7731. " + slip
		}
		return fmt.Sprintf("%s\nSMITH-%07d", text, row)
	})
	if rows := must.Get(indexOf(docs...).source.Reendorsed(t.Context(), []uint32{3})); len(rows) != 20 || slices.Contains(rows, 20) {
		t.Errorf("rows %d are let go", rows)
	}
}
