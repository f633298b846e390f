package sent

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"capline/internal/base/must"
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
