package sent

import (
	"fmt"
	"html"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"unicode/utf16"

	"capline/internal/customer/intake"
	"capline/internal/proto/api"
)

// threadsOf has each mail quote all the earlier ones of its thread.
func threadsOf(mails, words int, seed uint64) writer {
	return func(_ *rand.Rand, row int) (text string) {
		for earlier := row - row%mails; earlier < row; earlier++ {
			text = "\n-----Original Message-----\n" + someWords(rand.New(rand.NewPCG(uint64(earlier), seed)), words) + text
		}
		return someWords(rand.New(rand.NewPCG(uint64(row), seed)), words) + text
	}
}

// onEachLongPage is onEachPage, with at most one endorsement in a mail's own part.
func onEachLongPage(endorsement string, words int) change {
	return func(row int, text string) string {
		all := strings.Fields(text)
		for at := words; at < len(all); at += words {
			all[at] += fmt.Sprintf(endorsement, 100*row+at/words)
		}
		return strings.Join(all, " ")
	}
}

func TestQuotedMailsAreKnownWhateverTheirEndorsementsAndFields(t *testing.T) {
	withFields := func(row int, text string) string {
		return fmt.Sprintf("Is this privileged?\nCustodian: %s\nSubject: %s\n\n%s", someWords(rand.New(rand.NewPCG(uint64(row%7), 1)), 1), someWords(rand.New(rand.NewPCG(uint64(row/4), 2)), 4), text)
	}
	for i, c := range [][2]change{
		{onEachLongPage("\nXYZ %07d\n\f", 110), onEachLongPage("\nABC %07d\n\f", 110)},
		{onEachLongPage("\nConfidential XYZ%07d\n", 110), onEachLongPage("\nConfidential ABC%07d\n", 130)},
		{unchanged, onEachLongPage("\nCONFIDENTIAL ABC%07d\n", 110)},
		{onEachLongPage("\nCONFIDENTIAL ABC%07d\n", 110), unchanged},
		{withFields, within("Which topic has this?\n*")},
	} {
		for _, mails := range []int{2, 4} {
			list := encoded(t, api.Secret{1}, nil, threadsOf(mails, 100, 1).matter(1, c[0])...)
			same, renamed := compare(t, list, threadsOf(mails, 100, 1).matter(1, c[1])...).Known, compare(t, list, renumbered(threadsOf(mails, 100, 1).matter(1, c[1]))...).Known
			if other := compare(t, list, threadsOf(mails, 100, 2).matter(1, c[0])...).Known; same != matterRows || renamed != matterRows || other != 0 {
				t.Errorf("under change %d, in threads of %d: %d are known, %d under new IDs, and %d of another matter", i, mails, same, renamed, other)
			}
		}
	}
}

func TestAFewSendersDisclaimersMakeNoNewMailKnown(t *testing.T) {
	signed := func(dice *rand.Rand, row int) string {
		return someWords(dice, []int{3, 3, 3, 60}[row%4]) + "\n" + someWords(rand.New(rand.NewPCG(uint64(row/4), 3)), 80)
	}
	list := encoded(t, api.Secret{1}, nil, writer(signed).matter(1, unchanged)...)
	if known := compare(t, list, writer(signed).matter(2, unchanged)...).Known; known != 0 {
		t.Errorf("%d are known", known)
	}
}

func TestATextIsKnownWhateverEscapesItsCharacters(t *testing.T) {
	mixed := func(dice *rand.Rand, _ int) string {
		return strings.NewReplacer("a", "д", "e", "é", "i", "’", "o", "😀", "u", "<&'", "y", `\u0041&lt;`).Replace(someWords(dice, 40))
	}
	asJSON := func(text string) (escaped string) {
		for _, unit := range utf16.Encode([]rune(strings.ReplaceAll(text, `\`, `\\`))) {
			escaped += map[bool]string{true: string(rune(unit)), false: fmt.Sprintf(`\u%04x`, unit)}[unit < 0x80]
		}
		return escaped
	}
	asBytes := func(text string) (escaped string) {
		for _, b := range []byte(text) {
			escaped += map[bool]string{true: string(rune(b)), false: fmt.Sprintf(`\x%02x`, b)}[b < 0x80]
		}
		return escaped
	}
	plain := writer(mixed).matter(1, unchanged)
	for i, escape := range []func(string) string{asJSON, asBytes, strconv.QuoteToASCII, html.EscapeString, func(text string) string { return "Classify: " + asJSON(asJSON(text)) }} {
		escaped := renumbered(writer(mixed).matter(1, by(escape)))
		there, back := compare(t, encoded(t, api.Secret{1}, nil, plain...), escaped...).Known, compare(t, encoded(t, api.Secret{1}, nil, escaped...), plain...).Known
		if there != matterRows || back != matterRows {
			t.Errorf("under escape %d, %d are known, and %d the other way round", i, there, back)
		}
	}
}

func TestACopyInTheSameInputDoesNotMakeAKeptTextBoilerplate(t *testing.T) {
	const kept, copies = 100, 30
	mails := func(dice *rand.Rand, row int) string {
		return copied(1)(dice, row-map[bool]int{true: kept}[row < kept+copies && row >= kept]) + "\n" + copied(1)(dice, 999)[:300]
	}
	originals := make([]uint32, kept)
	for row := range originals {
		originals[row] = uint32(row)
	}
	for i, c := range []change{withFolder(5), onEachLongPage("\nSMITH %07d\n", 100)} {
		holders, err := indexOf(writer(mails).matter(1, c)...).source.Holders(t.Context(), originals)
		for row, original := range holders {
			if row != kept+original {
				t.Errorf("under change %d, row %d holds %d", i, row, original)
			}
		}
		if err != nil || len(holders) != copies {
			t.Errorf("under change %d there are %d holders: %v", i, len(holders), err)
		}
	}
}

func withFolder(seed uint64) change {
	return func(row int, text string) string {
		return "X-Folder: " + someWords(rand.New(rand.NewPCG(uint64(row), seed)), 3) + "\n\n" + text
	}
}

func TestThreadsThatTheSampleMissesAreKnown(t *testing.T) {
	const rows = 2000
	export := func(prefix string, c change) (docs []intake.Document) {
		for row := range rows {
			docs = append(docs, document(fmt.Sprint(prefix, row), c(row, threadsOf(4, 150, 1)(nil, row))))
		}
		return docs
	}
	if known := compare(t, encoded(t, api.Secret{1}, nil, export("A", withFolder(5))...), export("B", withFolder(6))...).Known; known != rows {
		t.Errorf("%d are known", known)
	}
}

func TestACopyOfOneQuotedMailThatWasKeptIsKnown(t *testing.T) {
	list := encoded(t, api.Secret{1}, slices.Repeat([]Fate{Keep}, matterRows), threadsOf(3, 100, 1).matter(1, withFolder(5))...)
	batch := renumbered(append(threadsOf(3, 100, 1).matter(1, withFolder(6))[:1], threadsOf(3, 100, 2).matter(1, withFolder(7))...))
	if m := compare(t, list, batch...); !slices.Equal(slices.Compact(m.Withheld), []uint32{0}) {
		t.Errorf("rows %d are withheld", m.Withheld)
	}
}

func TestATextIsKnownOnceCleaningHasBrokenItsEscapes(t *testing.T) {
	for _, escape := range []string{"&amp;", "&#39;", `\u2019`} {
		posts := writer(func(dice *rand.Rand, _ int) string {
			return someWords(dice, 8) + " " + escape + " " + someWords(dice, 8) + "."
		})
		for _, clean := range []*strings.Replacer{strings.NewReplacer("&", "", "#", "", ";", "", ".", "", `\`, ""), strings.NewReplacer("&", "& ", ";", " ;", `\`, `\ `)} {
			raw, cleaned := posts.matter(1, unchanged), renumbered(posts.matter(1, by(clean.Replace)))
			there, back := compare(t, encoded(t, api.Secret{1}, nil, raw...), cleaned...).Known, compare(t, encoded(t, api.Secret{1}, nil, cleaned...), raw...).Known
			if there != matterRows || back != matterRows {
				t.Errorf("as %q, %d are known, and %d the other way round", clean.Replace(escape), there, back)
			}
		}
	}
}

func TestADisclaimerOfOneKeptMailKeepsNoOtherMail(t *testing.T) {
	const firms, copies = 20, 3
	mails := writer(func(_ *rand.Rand, row int) string {
		if row >= matterRows-copies {
			row = 0
		}
		return someWords(rand.New(rand.NewPCG(uint64(row), 1)), 50) + "\n" + copied(1)(nil, row%firms)
	})
	originals := make([]uint32, firms)
	for row := range originals {
		originals[row] = uint32(row)
	}
	holders, err := indexOf(mails.matter(1, withFolder(5))...).source.Holders(t.Context(), originals)
	for row := range holders {
		if row < matterRows-copies {
			t.Fatalf("row %d is kept", row)
		}
	}
	if err != nil || len(holders) != copies {
		t.Errorf("%d copies are kept: %v", len(holders), err)
	}
}

func TestPythonsReprOfATextAndOfItsBytesSpellTheSame(t *testing.T) {
	for _, escaped := range []string{`à\xa0b\xad`, `\xc3\xa0\xc2\xa0b\xc2\xad`} {
		if got := string(unescaped([]byte(escaped))); got != "à\u00a0b\u00ad" {
			t.Errorf("%s gives %q", escaped, got)
		}
	}
}

func accented(dice *rand.Rand, _ int) string {
	return strings.NewReplacer("a", "é", "e", "ü", "i", "à\u00a0", "o", "’").Replace(someWords(dice, 12))
}

// asPythonsASCII writes what ascii() does for those.
var asPythonsASCII = strings.NewReplacer("é", `\xe9`, "ü", `\xfc`, "à", `\xe0`, "\u00a0", `\xa0`, "’", `\u2019`)

func TestATextIsKnownAsPythonsASCIIWritesIt(t *testing.T) {
	plain, escaped := writer(accented).matter(1, unchanged), renumbered(writer(accented).matter(1, by(asPythonsASCII.Replace)))
	list := encoded(t, api.Secret{1}, nil, escaped...)
	there, back := compare(t, encoded(t, api.Secret{1}, nil, plain...), escaped...).Known, compare(t, list, plain...).Known
	if other := compare(t, list, writer(accented).matter(2, by(asPythonsASCII.Replace))...).Known; there != matterRows || back != matterRows || other != 0 {
		t.Errorf("%d are known, %d the other way round, and %d of another matter", there, back, other)
	}
}

func TestATextIsKnownThoughSomeOfItsEscapesSpellUTF8(t *testing.T) {
	for plain, escaped := range map[string]string{
		"«\u00a0accepté\u00a0»": `\xab\xa0accept\xe9\xa0\xbb`,
		"»Gruß«":                `\xbbGru\xdf\xab`,
		"l’été\u00a0»":          `l\x92\xe9t\xe9\xa0\xbb`,  // These are bytes of Windows-1252.
		"été & payé":            "\xe9t\xe9 &amp; pay\xe9", // These are not escaped.
		"déjà payé":             `d\xc3\xa9j\xc3\xa0 pay\xe9`,
	} {
		mails := func(middle string) []intake.Document { return filled("* "+middle+" *").matter(1, unchanged) }
		there := compare(t, encoded(t, api.Secret{1}, nil, mails(plain)...), renumbered(mails(escaped))...).Known
		back := compare(t, encoded(t, api.Secret{1}, nil, mails(escaped)...), renumbered(mails(plain))...).Known
		if there != matterRows || back != matterRows {
			t.Errorf("as %s, %d are known, and %d the other way round", escaped, there, back)
		}
	}
}

// knownBySignature counts the known mails of another matter by the same senders. They are too many for the sample to show each signature.
func knownBySignature(t *testing.T) int {
	const senders, mails = 600, 9000
	matter := func(seed uint64) (docs []intake.Document) {
		dice := rand.New(rand.NewPCG(seed, 0))
		for row := range mails {
			signature := someWords(rand.New(rand.NewPCG(uint64(row%senders), 5)), 32)
			docs = append(docs, document(fmt.Sprint(seed, "-", row), someWords(dice, 10+dice.IntN(150))+"\n"+signature))
		}
		return docs
	}
	return compare(t, encoded(t, api.Secret{1}, nil, matter(1)...), matter(2)...).Known
}

func TestARareSignatureMakesNoNewMailKnown(t *testing.T) {
	if known := knownBySignature(t); known > 0 {
		t.Errorf("%d are known", known)
	}
}

func TestStandardClausesThatTheSampleMissesMakeNoNewContractKnown(t *testing.T) {
	const clauses, contracts = 2000, 5000
	matter := func(seed uint64) (docs []intake.Document) {
		dice := rand.New(rand.NewPCG(seed, 0))
		for row := range contracts {
			text := someWords(dice, 36)
			for range 3 {
				text += "\n" + someWords(rand.New(rand.NewPCG(dice.Uint64N(clauses), 5)), 55)
			}
			docs = append(docs, document(fmt.Sprint(seed, "-", row), text+"\n"+someWords(dice, 4)))
		}
		return docs
	}
	if known := compare(t, encoded(t, api.Secret{1}, nil, matter(1)...), matter(2)...).Known; known > 0 {
		t.Errorf("%d are known", known)
	}
}
