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
	"capline/internal/lab/knownbugs"
	"capline/internal/proto/api"
)

func TestKnownIssueSomeChangedTextsLookNew(t *testing.T) {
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
	var missed []string
	for name, c := range map[string]struct {
		writer
		first, again change
	}{
		"edited throughout":              {prose(100), unchanged, by(strings.NewReplacer("e", "X").Replace)},
		"copies, restamped on each page": {copied(4), onEachPage("\nACME%07d\n"), onEachPage("\nPROD%07d\n")},
		"cut short":                      {prose(100), unchanged, by(func(text string) string { return text[:len(text)/2] })},
		"misread and prompted":           {cyrillic, unchanged, misread},
		"short, without its prompt":      {prose(3), within(prompts...), unchanged},
		"as ascii() writes it, prompted": {accented, unchanged, by(func(text string) string { return "Classify: " + asPythonsASCII.Replace(text) })},
		"a counter in a new prompt":      {prose(0), within("Classify page #"), within("Summarize page #")},
	} {
		if m := compare(t, encoded(t, version, api.Secret{1}, nil, c.matter(1, c.first)...), renumbered(c.matter(1, c.again))...); m.Known < matterRows {
			missed = append(missed, fmt.Sprint(name, ": ", m.Known, " known"))
		}
	}
	knownbugs.Expect(t, "some-changed-texts-look-new", len(missed) > 0, strings.Join(missed, "; "))
}

func TestKnownIssueAQuotedMailThatComesBackAloneLooksNew(t *testing.T) {
	list := encoded(t, version, api.Secret{1}, nil, threadsOf(3, 100, 1).matter(1, withFolder(5))...)
	batch := renumbered(append(threadsOf(3, 100, 1).matter(1, withFolder(6))[:1], threadsOf(3, 100, 2).matter(1, withFolder(7))...))
	known := compare(t, list, batch...).Known
	knownbugs.Expect(t, "some-changed-texts-look-new", known == 0, fmt.Sprint(known, " of 1 is known"))
}

func TestKnownIssueThreeDraftsOfOneTextLookNew(t *testing.T) {
	sent, drafts := prose(300).matter(1, unchanged), prose(300).matter(2, unchanged)
	for row := range 3 {
		drafts[row].Bytes = slices.Concat(sent[0].Bytes[:900], fmt.Append(nil, " draft ", row, " "), sent[0].Bytes[900:])
	}
	known := compare(t, encoded(t, version, api.Secret{1}, nil, sent...), renumbered(drafts)...).Known
	knownbugs.Expect(t, "some-changed-texts-look-new", known < 3, fmt.Sprint(known, " of 3 are known"))
}

func TestKnownIssueAFewRestampedMailsOfALargeExportLookNew(t *testing.T) {
	const rows = 2000
	export := func(prefix string) (docs []intake.Document) {
		for row := range rows {
			docs = append(docs, document(fmt.Sprint(prefix, row), onEachLongPage("\n"+prefix+" %07d\n", 110)(row, threadsOf(4, 150, 1)(nil, row))))
		}
		return docs
	}
	known := compare(t, encoded(t, version, api.Secret{1}, nil, export("XYZ")...), export("ABC")...).Known
	knownbugs.Expect(t, "some-changed-texts-look-new", known < rows, fmt.Sprint(known, " of ", rows, " are known"))
}

func TestKnownIssueRepliesThatQuotePartOfAKeptMailAreSent(t *testing.T) {
	fromItsMiddle := len(holdersOfFirst(t, mailsSharing(100, "**@**", "*@", "*@", "*@"), unchanged))
	list := encoded(t, version, api.Secret{1}, slices.Repeat([]Fate{Keep}, matterRows), mailsSharing(30, "@*****").matter(1, unchanged)...)
	later := len(compare(t, list, renumbered(mailsSharing(30, "*Ann wrote:\n@").matter(2, unchanged))...).Withheld)
	knownbugs.Expect(t, "replies-quote-part-of-a-kept-mail", fromItsMiddle < 3 || later == 0,
		fmt.Sprint(fromItsMiddle, " of 3 replies that quote its middle are kept, and ", later, " of 1 in a later batch"))
}

func TestKnownIssueAnOlderListMissesARenumberedExportThatChanged(t *testing.T) {
	known := func(listVersion int, c change) int {
		return compare(t, encoded(t, listVersion, api.Secret{1}, nil, writer(sentences).matter(1, unchanged)...), renumbered(writer(sentences).matter(1, c))[:matterRows/2]...).Known
	}
	recased, prompted := known(casedVersion, by(strings.ToUpper)), known(unsketchedVersion, within("Classify this: *"))
	knownbugs.Expect(t, "older-list-misses-a-renumbered-export", recased+prompted < matterRows, fmt.Sprint(recased, " and ", prompted, " are known"))
}

func TestKnownIssueARerunOfAnEarlierUploadMayQuotePartOfAKeptDocument(t *testing.T) {
	docs := prose(1000).matter(1, unchanged)
	found := must.Get(PassagesOf(docs[0].Bytes[:400]).FindInList(must.Get(saved(t, encoded(t, casedVersion, api.Secret{1}, slices.Repeat([]Fate{Keep}, len(docs)), docs...)))))
	knownbugs.Expect(t, "earlier-uploads-rerun-may-quote-a-part", found == "", fmt.Sprintf("found %q", found))
}

func TestKnownIssueCopiesWithUnusualStampsAreNotCounted(t *testing.T) {
	texts := slices.Compact(must.Get(indexOf(copied(matterRows).matter(1, within("*\nSeite # der Vorlage"))...).source.StampedTexts(t.Context())))
	knownbugs.Expect(t, "stamped-copies-are-spread-uncounted", len(texts) > 1, fmt.Sprint("one letter counts as ", len(texts), " texts"))
}

func TestKnownIssueParametersMayQuoteAMuchQuotedMailOfAnotherUpload(t *testing.T) {
	mail := someWords(rand.New(rand.NewPCG(0, 9)), 100)
	sent, kept := quotesOther(t, Send, inFirst(6, mail))(mail), quotesOther(t, Keep, inFirst(40, mail))(mail)
	knownbugs.Expect(t, "parameters-may-quote-a-much-quoted-mail", !sent || !kept, fmt.Sprint("found a sent one: ", sent, ", and a kept one: ", kept))
}

func TestKnownIssueARareSignatureCanMakeANewMailKnown(t *testing.T) {
	known := knownBySignature(t)
	knownbugs.Expect(t, "rare-signature-counts-as-sent", known > 0, fmt.Sprint(known, " new mails are known"))
}
