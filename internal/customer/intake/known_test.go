package intake

import (
	"encoding/csv"
	"fmt"
	"strings"
	"testing"

	"capline/internal/base/must"
	"capline/internal/lab/knownbugs"
)

// These are limits of the model. In each, two exports with different right answers are the same bytes, and one of the two is
// what ordinary programs write, so a refusal would stop ordinary use. See journal/reading-asks.md.

// readAs returns a load file's groups, with each loose document in its own.
func readAs(t *testing.T, content string) [][]Document {
	return groupsOf(t, scan(t, loadFile(t, content), Options{DocsPerGroup: 1}))
}

func TestKnownBrokenQuotingThatReadsAsSoundIsTaken(t *testing.T) {
	sound := func(separator rune, rows ...[]string) string {
		var file strings.Builder
		w := csv.NewWriter(&file)
		w.Comma = separator
		must.Get(0, w.WriteAll(rows))
		return file.String()
	}
	unquoted := func(separator string, rows ...[]string) (file string) {
		for _, row := range rows {
			file += strings.Join(row, separator) + "\n"
		}
		return file
	}
	header, above := []string{"id", "text"}, [][]string{}
	for i := range 8 {
		above = append(above, []string{fmt.Sprint("A", i), "one\ntwo"})
	}
	quotedAbove := sound('\t', append([][]string{header}, above...)...)
	for name, c := range map[string]struct {
		sound, broken string
		// These count the documents that each was written from.
		inSound, inBroken int
	}{
		"a bare line break": {
			sound(',', header, []string{"A2", "see the plan"}, []string{"A3", "And sign it"}),
			unquoted(",", header, []string{"A2", "see the plan\nA3,And sign it"}), 2, 1,
		},
		"two bare quotes": {
			quotedAbove + sound('\t', []string{"ann", "a\nbob\t12"}),
			quotedAbove + unquoted("\t", []string{"ann", `"a`}, []string{"bob", `12"`}), 9, 10,
		},
	} {
		t.Run(name, func(t *testing.T) {
			found := len(readAs(t, c.sound))
			if c.sound != c.broken || found != c.inSound {
				t.Fatalf("%q is read as %d documents, and the broken file is %q", c.sound, found, c.broken)
			}
			knownbugs.Expect(t, "broken-quoting-reads-as-sound", found != c.inBroken, fmt.Sprint(c.inBroken, " documents are read as ", found))
		})
	}
}

func TestKnownExportsInNoOrderThatAreJoinedWithNoHeaderShareTheirFamilies(t *testing.T) {
	const header = "id,Family,text\n"
	first, second := "8,3,a\n2,1,b\n5,4,c\n7,2,d\n", "1,4,e\n6,3,f\n3,1,g\n4,2,h\n"
	joined, shuffled := header+first+second, header+"8,3,a\n2,1,b\n5,4,c\n7,2,d\n1,4,e\n6,3,f\n3,1,g\n4,2,h\n"
	found := len(readAs(t, shuffled))
	if joined != shuffled || found != 4 {
		t.Fatalf("one export of four families is read as %d", found)
	}
	apart := len(readAs(t, header+first)) + len(readAs(t, header+second))
	knownbugs.Expect(t, "exports-joined-with-no-seam", found != apart, fmt.Sprint(apart, " families are read as ", found))
}
