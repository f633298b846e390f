package sentv5

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"capline/internal/customer/intake"
	"capline/internal/proto/api"
)

func renumbered(docs []intake.Document) []intake.Document {
	for i := range docs {
		docs[i].ID = "PRD" + docs[i].ID
	}
	return docs
}

// sentences have a capital and a full stop in every run.
func sentences(dice *rand.Rand, _ int) (text string) {
	for range 6 + dice.IntN(20) {
		text += fmt.Sprintf("%c%s. ", 'A'+dice.IntN(26), someWords(dice, 3))
	}
	return text
}

func TestATextIsKnownUnderAnyIDInAnyCaseAndWithAnythingAroundIt(t *testing.T) {
	dice := rand.New(rand.NewPCG(0, 0))
	forwarded := func(_ int, text string) string {
		return someWords(dice, 200) + "\n> " + text + "\n" + someWords(dice, 30)
	}
	for name, c := range map[string]struct {
		writer
		first, again change
	}{
		"stamped":           {prose(3, 9, 100), unchanged, within("*\n\nCONFIDENTIAL PRD#")},
		"stamped again":     {prose(4, 9, 20, 100), within("Review #: * REV-#"), within("Is # responsive? * PRD-000#")},
		"unstamped":         {prose(4, 9, 20, 100), within("* CONFIDENTIAL REV-#"), unchanged},
		"forwarded":         {prose(12, 100), unchanged, forwarded},
		"in lower case":     {sentences, unchanged, by(strings.ToLower)},
		"in upper case":     {filled("Straße ıİ ς Договор *"), unchanged, by(func(s string) string { return strings.ToUpper(strings.ReplaceAll(s, "ß", "SS")) })},
		"with no full stop": {sentences, unchanged, by(strings.NewReplacer(".", "").Replace)},
	} {
		list := encoded(t, version, api.Secret{1}, nil, c.matter(1, c.first)...)
		if m := compare(t, list, renumbered(c.matter(1, c.again))...); m.sure() != matterRows {
			t.Errorf("%s: %d of %d are known", name, m.sure(), matterRows)
		}
		if m := compare(t, list, c.matter(2, c.again)...); m.Known != 0 {
			t.Errorf("%s: %d of another matter are known", name, m.Known)
		}
	}
}

func TestOneStampedTextIsKnownAmongNewOnesAndFarIntoALongOne(t *testing.T) {
	for _, listVersion := range []int{casedVersion, version} {
		first, later := prose(60).matter(1, unchanged), renumbered(prose(60).matter(2, unchanged))
		later[7].Bytes = append(slices.Clone(first[90].Bytes), " PRD7"...)
		later[9].Bytes = append(bytes.Repeat([]byte("0"), 1<<18-100), first[3].Bytes...)
		if m := compare(t, encoded(t, listVersion, api.Secret{1}, nil, first...), later...); m.Known != 2 || m.Likeness[7] != Copy || m.Likeness[9] != Copy {
			t.Errorf("in version %d, got %v", listVersion, m.Likeness)
		}
	}
}

func TestADisclaimerThatWasADocumentMakesNoOtherMatterKnown(t *testing.T) {
	const disclaimer = "This message and its attachments are meant for the addressee alone, and may be privileged."
	list := encoded(t, version, api.Secret{1}, nil, append(prose(40).matter(1, unchanged), document("ATT", disclaimer), document("OK", "Please see attached"))...)
	if m := compare(t, list, prose(40).matter(2, within("Please see attached. * "+disclaimer))...); m.Known != 0 {
		t.Errorf("%d are known", m.Known)
	}
}

func TestAnOlderListThatCannotTellCountsItsIDs(t *testing.T) {
	shifted := by(strings.NewReplacer(".", "!").Replace)
	for listVersion, changes := range map[int][]change{
		unsketchedVersion: {shifted},
		casedVersion:      {by(strings.ToLower), by(strings.NewReplacer(".", "").Replace), by(func(s string) string { return strings.ToUpper(s) + fmt.Sprint(" PRD", len(s)) })},
	} {
		list := encoded(t, listVersion, api.Secret{1}, nil, writer(sentences).matter(1, unchanged)...)
		for i, c := range changes {
			if m := compare(t, list, writer(sentences).matter(1, c)...); m.Known != matterRows {
				t.Errorf("in version %d, change %d leaves %d known", listVersion, i, m.Known)
			}
		}
		m := compare(t, list, writer(sentences).matter(2, unchanged)...)
		if listVersion == unsketchedVersion {
			m.dropNamesakes()
		}
		if m.Known != 0 {
			t.Errorf("in version %d, %d of another matter are known", listVersion, m.Known)
		}
	}
}

func TestNoCopyOfAPlaceholderIsTakenForAnother(t *testing.T) {
	// The first two IDs that have 32 bits in common stand for any such pair among very many.
	keyed, seen, twins := kind{key: api.Secret{1}}.keyer(), map[uint32]string{}, [2]string{}
	for i := 0; twins[0] == ""; i++ {
		id := fmt.Sprint("VOL", i)
		narrow := uint32(keyed('i', intake.DigestOfID([]byte(id))))
		twins, seen[narrow] = [2]string{seen[narrow], id}, id
	}
	batch := func(twin string) (docs []intake.Document) {
		for i := range 1100 {
			docs = append(docs, document(fmt.Sprint(twin, "-", i), "Produced in native format."))
		}
		return append(docs, document(twin, "Produced in native format."))
	}
	for listVersion, from := range map[int]int{casedVersion: 0, version: 1099} {
		if m := compare(t, encoded(t, listVersion, api.Secret{1}, nil, batch(twins[0])[from:]...), batch(twins[1])[from:]...); slices.Contains(m.Likeness, Same) {
			t.Errorf("in version %d, a new document would get no row", listVersion)
		}
	}
}

func TestAFewWordsInCommonMakeNoOtherMatterKnown(t *testing.T) {
	vocabulary := strings.Fields("attorney privileged invoice payment contract confidential birthday dinner meeting merger the a of report")
	terse := func(dice *rand.Rand, _ int) (text string) {
		for range 1 + dice.IntN(12) {
			text += vocabulary[dice.IntN(len(vocabulary))] + " "
		}
		return text
	}
	list := encoded(t, version, api.Secret{1}, nil, writer(terse).matter(0, within("Memo: * number #"))...)
	for seed := range uint64(10) {
		if m := compare(t, list, renumbered(writer(terse).matter(1+seed, within("Memo: * number 1000#")))[:20+20*seed]...); m.Known != 0 {
			t.Errorf("with seed %d, %d are known", seed, m.Known)
		}
	}
}

func TestAMailInSeveralRowsIsKnownAndAFormLetterIsNot(t *testing.T) {
	dice, mails := rand.New(rand.NewPCG(0, 0)), prose(100).matter(1, unchanged)
	list := encoded(t, version, api.Secret{1}, nil, mails...)
	for copies, further := range map[int]int{3: 4, 5: 300, 50: 4} {
		again := func(_ *rand.Rand, row int) string {
			return string(mails[row/copies].Bytes) + " " + someWords(dice, further)
		}
		if m := compare(t, list, renumbered(writer(again).matter(1, unchanged))...); m.Known != matterRows {
			t.Errorf("in %d rows each, %d are known", copies, m.Known)
		}
	}
	notice := writer(func(dice *rand.Rand, row int) string {
		return fmt.Sprintf("Ticket %08d: %s Account %09d, balance %05d", dice.IntN(1e8), mails[row%20].Bytes, dice.IntN(1e9), dice.IntN(1e5))
	})
	if m := compare(t, encoded(t, version, api.Secret{1}, nil, notice.matter(1, unchanged)...), renumbered(notice.matter(2, unchanged))...); m.Known != 0 {
		t.Errorf("%d notices are known", m.Known)
	}
}
