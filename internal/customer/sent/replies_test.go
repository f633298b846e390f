package sent

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"capline/internal/base/must"
	"capline/internal/customer/intake"
	"capline/internal/proto/api"
)

// mailsSharing has a kept mail in row 0, and then so many that share something with it. In each form,
// @ stands for the shared words, * for some of the row's own, and ^ for a header.
func mailsSharing(words int, kept string, others ...string) writer {
	shared := someWords(rand.New(rand.NewPCG(0, 9)), words)
	return func(dice *rand.Rand, row int) string {
		text := "^***"
		if row == 0 {
			text = kept
		} else if row <= len(others) {
			text = others[row-1]
		}
		for strings.Contains(text, "*") {
			text = strings.Replace(text, "*", someWords(dice, 20)+"\n", 1)
		}
		for strings.Contains(text, "^") {
			text = strings.Replace(text, "^", fmt.Sprintf("From: %s\nTo: %s\nSubject: %s\n\n", someWords(dice, 2), someWords(dice, 2), someWords(dice, 4)), 1)
		}
		return strings.ReplaceAll(text, "@", shared+"\n")
	}
}

func holdersOfFirst(t *testing.T, mails writer, c change) []uint32 {
	return slices.Sorted(maps.Keys(must.Get(indexOf(mails.matter(1, c)...).source.Holders(t.Context(), []uint32{0}))))
}

func TestRepliesThatQuoteAKeptMailWithoutItsSignatureAreKept(t *testing.T) {
	for _, c := range []struct {
		words       int
		kept, reply string
	}{
		{100, "@**", "*@"},
		{100, "^@**", "^*@*"},
		{30, "^@*****", "^*-----Original Message-----\n^@"},
		{30, "@*****", "*On Monday, Ann wrote:\n@*"},
		{30, "^@*****", "^Yes.\n> @*"},
		{30, "^@*****", "^> @*"},
	} {
		for _, replies := range []int{1, 3} {
			for i, change := range []change{unchanged, within("Is this privileged?\n*\nSMITH-000#")} {
				rows := holdersOfFirst(t, mailsSharing(c.words, c.kept, slices.Repeat([]string{c.reply}, replies)...), change)
				if !slices.Equal(rows, []uint32{1, 2, 3}[:replies]) {
					t.Errorf("of %d replies such as %q, under change %d, rows %d are kept", replies, c.reply, i, rows)
				}
			}
		}
	}
}

func TestBoilerplateThatOpensAKeptMailKeepsNoOtherMail(t *testing.T) {
	some := func(count int, form string) []string { return slices.Repeat([]string{form}, count) }
	for name, mails := range map[string]writer{
		"a letterhead":                    mailsSharing(40, "@***", some(10, "@***")...),
		"a banner under the header":       mailsSharing(40, "^@***", some(10, "^@***")...),
		"a banner that more replies have": mailsSharing(40, "^@***", append(some(3, "^@***"), some(20, "^*^@***")...)...),
		"a banner that only replies have": mailsSharing(40, "^@***", some(40, "^*^@***")...),
		"a disclaimer and nothing else":   mailsSharing(25, "^@", some(10, "^***@")...),
		"a signature above a forward":     mailsSharing(40, "^@^***", some(10, "^***@")...),
	} {
		if rows := holdersOfFirst(t, mails, unchanged); len(rows) > 0 {
			t.Errorf("for %s, rows %d are kept", name, rows)
		}
	}
}

func TestRepliesThatQuoteAnyPartOfAKeptMailAreKept(t *testing.T) {
	for replies, form := range map[int]string{3: "*@", 7: "*@*", 30: "^*Ann wrote:\n@"} {
		if rows := holdersOfFirst(t, mailsSharing(25, "**@**", slices.Repeat([]string{form}, replies)...), unchanged); len(rows) != replies {
			t.Errorf("of %d replies that quote its middle, rows %d are kept", replies, rows)
		}
	}
}

func TestAnyPassageOfAKeptTextIsKnownInALaterBatch(t *testing.T) {
	kept := wordy(300).matter(1, within("Is this privileged? *"))
	list := encoded(t, api.Secret{1}, slices.Repeat([]Fate{Keep}, matterRows), kept...)
	later := renumbered(wordy(80).matter(2, func(row int, text string) string {
		if letters := strings.ReplaceAll(string(kept[row].Bytes), " ", ""); row%10 == 0 {
			text += "\n> " + letters[30+7*row/2:][:passageLetters+passageStride-1] + "\n" + text[:50]
		}
		return "Is this privileged? " + text
	}))
	withheld := compare(t, list, later...).Withheld
	if len(withheld) != matterRows/10 || slices.ContainsFunc(withheld, func(row uint32) bool { return row%10 != 0 }) {
		t.Errorf("rows %d are withheld", withheld)
	}
}

func TestAPassageOfATextThatWasKeptOnlyAsKnownIsNoSecret(t *testing.T) {
	list := listOf(t, indexOf(mailsSharing(30, "@*****").matter(1, unchanged)...), Contents{Fates: slices.Repeat([]Fate{Keep}, matterRows), KeptOnlyKnown: true})
	if m := must.Get(indexOf(renumbered(mailsSharing(30, "***Ann wrote:\n@").matter(2, unchanged))...).Compare(t.Context(), list)); m.Known != 0 {
		t.Errorf("%d are known", m.Known)
	}
}

func TestKeptNoticesKeepNoOthersOfTheirForm(t *testing.T) {
	var docs []intake.Document
	var kept []uint32
	for row := range 900 {
		docs = append(docs, document(fmt.Sprint(row), fmt.Sprint("Subject: ", row, " of the many mails about the matter\n\ncontract")))
		if row < 800 {
			kept = append(kept, uint32(row))
		}
	}
	if holders := must.Get(indexOf(docs...).source.Holders(t.Context(), kept)); len(holders) > 0 {
		t.Errorf("%d are kept", len(holders))
	}
}

func TestARawMailsRoutingKeepsNoOtherMailOfItsSender(t *testing.T) {
	routed := func(form string) string { return "Return-Path: <ann>\nReceived: from @Subject: *\n" + form }
	if rows := holdersOfFirst(t, mailsSharing(30, routed("*****"), routed("*******"), routed("***")), unchanged); len(rows) > 0 {
		t.Errorf("rows %d are kept", rows)
	}
}
