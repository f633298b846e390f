package intake

import (
	"fmt"
	"testing"

	"capline/internal/lab/knownbugs"
)

// readAs returns a load file's groups, with each loose document in its own, or none if it is refused.
func readAs(t *testing.T, content string) [][]Document {
	in, err := Scan(t.Context(), loadFile(t, content), Options{DocsPerGroup: 1})
	if err != nil {
		t.Log(err)
		return nil
	}
	defer func() { _ = in.Close() }()
	return groupsOf(t, in)
}

func TestKnownExportsJoinedWithNoHeaderShareTheirFamilies(t *testing.T) {
	found := len(readAs(t, "id,Family,text\nA1,1,a\nA2,2,b\nB1,1,c\nB2,2,d\n"))
	knownbugs.Expect(t, "exports-joined-with-no-seam", found == 2, fmt.Sprint("four families are read as ", found))
}

func TestKnownARowWithAnotherSeparatorAndNoEndIsLostInALineOfUTF16(t *testing.T) {
	found := len(readAs(t, encode(littleEndian, "\ufeffid\ttext\nA1\ta")+"B1;b"))
	knownbugs.Expect(t, "exports-joined-with-no-seam", found == 1, fmt.Sprint("two documents are read as ", found))
}

func TestKnownBrokenQuotingThatReadsAsSoundIsTaken(t *testing.T) {
	for content, documents := range map[string]int{
		"id,text\nA1,a\nA2,see the plan\nA3,And sign it\nA4,b\n":                   3,
		"id\ttext\n" + rowsOf("A%d\t\"one\ntwo\"", 1, 9) + "ann\t\"a\nbob\t12\"\n": 10,
	} {
		t.Run(fmt.Sprint(documents), func(t *testing.T) {
			found := len(readAs(t, content))
			knownbugs.Expect(t, "broken-quoting-reads-as-sound", found > 0 && found != documents, fmt.Sprint(documents, " documents are read as ", found))
		})
	}
}

func TestKnownADatabasesEscapesAreTextInSoundCSVAndJSON(t *testing.T) {
	for name, content := range map[string]string{"CSV": "id,text\n" + `1,one\ntwo`, "JSON": `{"id":1,"text":"one\\ntwo and three"}`} {
		t.Run(name, func(t *testing.T) {
			found := readAs(t, content)
			knownbugs.Expect(t, "database-escapes-in-csv-or-json", found != nil && string(found[0][0].Bytes[:4]) == `one\`, fmt.Sprintf("it is read as %q", found))
		})
	}
}
