package intake

import (
	"fmt"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"capline/internal/lab/knownbugs"
)

// counted returns how many documents and families a load file is read as, or -1 for each if it is refused.
func counted(t *testing.T, content string) (documents, families int) {
	in, err := Scan(t.Context(), loadFile(t, content), Options{})
	if err != nil {
		t.Log(err)
		return -1, -1
	}
	defer func() { _ = in.Close() }()
	return in.Documents, in.Families
}

func TestKnownFamiliesThatReadAsAnOrdinaryColumnAreSplit(t *testing.T) {
	for _, c := range []struct {
		heading, value string
		size, families int
	}{
		{"Belongs To", "a%d@corp.com", 3, 30},
		{"Bundle", "F%d", 250, 12},
	} {
		t.Run(c.heading, func(t *testing.T) {
			content := "id,text," + c.heading + "\n"
			for i := range c.size * c.families {
				content += fmt.Sprintf("D%d,x,"+c.value+"\n", i, i/c.size)
			}
			_, found := counted(t, content)
			knownbugs.Expect(t, "few-families-under-an-unknown-name", found == 0, fmt.Sprintf("%d of %d families of %d were found", found, c.families, c.size))
		})
	}
}

func TestKnownJoinedExportsShareTheirFamiliesNumbers(t *testing.T) {
	const header = "id,Family,text\n"
	_, found := counted(t, header+"A1,1,a\nA2,1,b\n"+header+"B1,1,c\nB2,1,d\n")
	knownbugs.Expect(t, "joined-exports-merge-families", found == 1, fmt.Sprint("two families are read as ", found))
}

func TestKnownARowWithNoHeaderJoinedToTheLastLineOfOneInUTF16IsLost(t *testing.T) {
	content := encode(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM), "A1,a") + "B1,bb\n"
	found := -1
	if in, err := Scan(t.Context(), loadFile(t, content), Options{NoHeader: true, IDColumn: "1", TextColumn: "2"}); err == nil {
		found = in.Documents
		_ = in.Close()
	}
	knownbugs.Expect(t, "export-joined-to-an-open-line-of-utf16", found == 1, fmt.Sprint("two documents are read as ", found))
}

func TestKnownBrokenQuotingThatReadsAsSoundIsTaken(t *testing.T) {
	for name, c := range map[string]struct {
		content   string
		documents int
	}{
		"a line of a text like the next ID": {"id,text\nA1,a\nA2,see the plan\nA3, and sign it\nA4,b\n", 3},
		"a row between two bare quotes":     {"id\ttext\n" + rowsOf("A%d\t\"one\ntwo\"", 1, 9) + "B1\t\"a\nB2\t12\"\n", 10},
	} {
		t.Run(name, func(t *testing.T) {
			found, _ := counted(t, c.content)
			knownbugs.Expect(t, "broken-quoting-reads-as-sound", found >= 0 && found != c.documents, fmt.Sprint(c.documents, " documents are read as ", found))
		})
	}
}
