package sentv5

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

// onEachPage puts a stamp, with a number for its %d, after each fifty words.
func onEachPage(stamp string) change {
	return func(row int, text string) (pages string) {
		for page := range slices.Chunk(strings.Fields(text), 50) {
			pages += strings.Join(page, " ") + fmt.Sprintf(stamp, 10_000*row+len(pages))
		}
		return pages
	}
}

// copied has each of its texts in so many rows.
func copied(rows int) writer {
	return func(_ *rand.Rand, row int) string { return someWords(rand.New(rand.NewPCG(uint64(row/rows), 7)), 150) }
}

func TestStampedCopiesWithinAnUploadAreOneText(t *testing.T) {
	for i, c := range []change{
		within("* PRD#"), within("*", "*\nSMITH-000#", "JONES_#.002 *", "*\n\nHIGHLY CONFIDENTIAL LEE 000#\n", "* prd#"), onEachPage("\nCONFIDENTIAL ACME%07d\n"),
		within("*\nPage # of the production"), within("*", "Confidential - Attorneys' Eyes Only\r\n*\r\nSMITH-000#", "*\nProduced by Smith & Co, no. #\fPage 1 of 1\n", "*\nConfidential SMITH-000#"),
		func(row int, text string) string { return text[:60] + fmt.Sprint("\nConfidential, page ", row) },
		func(row int, text string) string { return []string{text, strings.ToUpper(text)}[row%2] + " AB 17" },
	} {
		if texts := slices.Compact(must.Get(indexOf(copied(10).matter(1, c)...).source.StampedTexts(t.Context()))); len(texts) != matterRows/10 {
			t.Errorf("under change %d there are %d texts", i, len(texts))
		}
	}
	if texts := slices.Compact(must.Get(indexOf(prose(0).matter(1, within("Please pay invoice INV-000#"))...).source.StampedTexts(t.Context()))); len(texts) != matterRows {
		t.Errorf("short texts count as %d", len(texts))
	}
	for _, line := range []string{"Confidential memo #\n*", "*\nSee page # for your dose", "*\n# of the order"} {
		if texts := slices.Compact(must.Get(indexOf(copied(10).matter(1, within(line))...).source.StampedTexts(t.Context()))); len(texts) != matterRows {
			t.Errorf("with %q there are %d texts", line, len(texts))
		}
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
		list := encoded(t, version, api.Secret{1}, nil, writer(threads).matter(1, c[0])...)
		if same, other := compare(t, list, renumbered(writer(threads).matter(1, c[1]))...).sure(), compare(t, list, prose(150).matter(2, c[0])...).Known; same != matterRows || other != 0 {
			t.Errorf("under change %d, %d are known, and %d of another matter", i, same, other)
		}
	}
}

func TestNoticesOfOneFormAreToldApartByTheirNumbers(t *testing.T) {
	list := encoded(t, version, api.Secret{1}, nil, copied(matterRows).matter(1, within("* REF1000#"))...)
	for form, want := range map[string]int{"* REF2000#": 0, "Classify: * REF1000#": matterRows} {
		if m := compare(t, list, renumbered(copied(matterRows).matter(1, within(form)))...); m.Known != want {
			t.Errorf("as %q, %d are known", form, m.Known)
		}
	}
}

func TestAnOlderListKnowsARenumberedExportThatIsStampedOrInAnotherCase(t *testing.T) {
	stamps := within("* PRD#", "*\n\nCONFIDENTIAL PRD-000#\n", "PRD#\n*", "* HIGHLY CONFIDENTIAL PRD 000#")
	mail := writer(func(dice *rand.Rand, row int) string {
		return sentences(dice, row) + strings.TrimSpace(sentences(dice, row))
	})
	for listVersion, c := range map[int]change{exactVersion: stamps, unsketchedVersion: stamps, casedVersion: by(strings.ToUpper)} {
		list := encoded(t, listVersion, api.Secret{1}, nil, mail.matter(1, unchanged)...)
		for seed := range uint64(20) {
			if m := compare(t, list, renumbered(mail.matter(seed, c))...); m.Known != map[uint64]int{1: matterRows}[seed] {
				t.Errorf("in version %d, %d of matter %d are known", listVersion, m.Known, seed)
			}
		}
	}
}

func TestATextThatIsMisreadAndStampedIsKnown(t *testing.T) {
	cyrillic := writer(func(dice *rand.Rand, _ int) string {
		return strings.Map(func(r rune) rune { return r + 'а' - 'a' }, strings.ReplaceAll(someWords(dice, 40), " ", ""))
	})
	misread := by(func(text string) string {
		return must.Get(charmap.Windows1252.NewDecoder().String(must.Get(charmap.Windows1251.NewEncoder().String(text)))) + " CONFIDENTIAL"
	})
	list := encoded(t, version, api.Secret{1}, nil, cyrillic.matter(1, unchanged)...)
	if same, other := compare(t, list, renumbered(cyrillic.matter(1, misread))...).sure(), compare(t, list, cyrillic.matter(2, misread)...).Known; same != matterRows || other != 0 {
		t.Errorf("%d are known, and %d of another matter", same, other)
	}
}

func TestATextWithTheSameBatesNumbersIsKnownInAnyLayout(t *testing.T) {
	paged := onEachPage("\nACME-%07d\n")
	list := encoded(t, version, api.Secret{1}, nil, writer(threads).matter(1, paged)...)
	for i, layout := range []*strings.Replacer{strings.NewReplacer("\n", " "), strings.NewReplacer("-", " "), strings.NewReplacer("\n", `\n`)} {
		again := writer(threads).matter(1, func(row int, text string) string { return "Classify: " + layout.Replace(paged(row, text)) })
		if known := compare(t, list, renumbered(again)...).sure(); known != matterRows {
			t.Errorf("in layout %d, %d are known", i, known)
		}
	}
}

func TestNoticesOfManyFormsAreToldApartByTheirAccountLines(t *testing.T) {
	notices := writer(func(dice *rand.Rand, row int) string {
		return fmt.Sprintf("%s\nINV-%08d\n%s", copied(10)(nil, row), dice.IntN(1e8), copied(10)(nil, 1000+row))
	})
	if m := compare(t, encoded(t, version, api.Secret{1}, nil, notices.matter(1, unchanged)...), renumbered(notices.matter(2, unchanged))...); m.Known != 0 {
		t.Errorf("%d new notices are known", m.Known)
	}
}
