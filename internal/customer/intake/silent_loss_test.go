package intake

import (
	"fmt"
	"strings"
	"testing"
)

func TestAnyProseWithinAnAttachmentIsAskedAbout(t *testing.T) {
	const refusal = "a line of its own"
	long := strings.Repeat("the board met again ", 20)
	mail := func(attachments string) files {
		return load(`{"id":"M1","text":"a","attachments":` + strings.ReplaceAll(attachments, "*", long) + "}\n" + `{"id":"A1","family":"M1","text":"b"}`)
	}
	all := map[string]reading{}
	for _, shape := range []string{`["*"]`, `[["a.txt","*"]]`, `{"a.txt":"*"}`, `[{"attachment_text":"*"}]`, `[{"text_content":"Please see the advice."}]`, `[{"page_content":"*"}]`,
		`[{"text_extracted":"*"}]`, `[{"content_parsed":"*"}]`} {
		all[shape] = reading{files: mail(shape), refusal: refusal}
	}
	for _, shape := range []string{
		`{"a.xls":"Microsoft Excel 97-2003 Worksheet"}`, `["Minutes of the board of Smith and Co."]`, `[{"description":"*","alt_text":"*"}]`,
		`[{"scan_result":"Please see the advice of our counsel."}]`, `[{"pages":[{"lines":["Please see the advice"]}]}]`, `"Please see the advice."`,
	} {
		all[shape] = reading{files: mail(shape), options: Options{Ignored: []string{"attachments"}}, answers: `--ignore-column "attachments"`, want: "M1=a A1=b"}
	}
	for _, shape := range []string{
		`[["A1","*"]]`, `{"A1":{"scan_result":"*"}}`, `["Minutes of the board.docx"]`, `"Minutes of the board.docx; The second draft of it.pdf"`, `[{"filename":"Are we still on for lunch?"}]`,
		`[{"content_disposition":"attachment; filename=*","content_type":"Microsoft Excel 97-2003 Worksheet"}]`,
	} {
		all[shape] = reading{files: mail(shape), want: "M1=a A1=b"}
	}
	expectReadings(t, all)
}

func TestAParentThatIsSpelledAnotherWayIsNotPartedFromItsAttachment(t *testing.T) {
	const refusal = "another way"
	table := func(heading, id, parent string) files {
		return load(fmt.Sprintf("id,%s,text\n1000,,a\n1001,1000,b\n%s,,c\nX1,%s,d\n", heading, id, parent))
	}
	const apart = "1000=a 1001=b / 0900=c / X1=d"
	expectReadingsInGroups(t, map[string]reading{
		"as a float":        {files: table("parent_id", "0900", "900.0"), refusal: refusal},
		"the ID as one":     {files: table("parent_id", "900", "0900"), refusal: refusal},
		"by the flag":       {files: table("parent_id", "0900", "900"), options: Options{FamilyKey: "id"}, want: apart},
		"as R writes it":    {files: table("parent_id", "200000", "2e+05"), refusal: refusal},
		"as Excel shows it": {files: table("parent_id", "2000", `"2,000"`), refusal: refusal},
		"rounded":           {files: table("family", "1234567890123456789", "1.2345678901234568e+18"), refusal: "lost digits"},
		"in another case":   {files: table("family_id", "0F8FAD5B-D9CB-469F-A165-70867728950E", "0f8fad5b-d9cb-469f-a165-70867728950e"), refusal: refusal},
		"a parent's case":   {files: table("parent_id", "AB12", "ab12"), refusal: refusal},
		"as families":       {files: load("id,family_id,text\n017,,a\n018,17.0,b\n019,,c\n020,19.0,d\n"), refusal: refusal},
		"counted families":  {files: load("id,family_id,text\n001,,a\n002,,b\n003,1,c\n004,1,d\n005,2,e\n006,2,f\n"), options: Options{FamilyKey: "id"}, answers: refusal, want: "001=a / 003=c 004=d / 005=e 006=f / 002=b"},
		"counted, by date":  {files: load("id,family_id,text\n001,,a\n003,1,c\n004,1,d\n005,2,e\n006,2,f\n002,,b\n"), options: Options{FamilyKey: "id"}, answers: refusal, want: "003=c 004=d / 005=e 006=f / 001=a / 002=b"},
		"counted as floats": {files: load("id,family_id,text\n001,,a\n003,1.0,c\n004,1.0,d\n005,2.0,e\n006,2.0,f\n002,,b\n"), options: Options{FamilyKey: "id"}, answers: refusal, want: "003=c 004=d / 005=e 006=f / 001=a / 002=b"},
		"counted parents":   {files: load("id,family_id,text\n001,,a\n001.1,1.0,b\n002,,c\n002.1,2.0,d\n"), refusal: refusal},
		"one that is away":  {files: table("parent_id", "0900", "901"), want: apart},
		"a family's number": {files: table("family", "0900", "900"), options: Options{FamilyKey: "id"}, answers: refusal, want: apart},
	})
}

func TestDocumentsAboveTheHeaderAreNotTakenForTitles(t *testing.T) {
	const rest, refusal = "DocID,Text,Family\nJON0001,a,G\n", "above the header"
	expectReadings(t, map[string]reading{
		"one":            {files: load("ABC0001," + sentence + ",\n" + rest), refusal: refusal},
		"short ones":     {files: load("1,a\n2,b\n3,c\n" + rest), refusal: refusal},
		"another export": {files: load("Nr;Inhalt;Familie\n" + strings.Repeat("7;"+sentence+";\n", 3) + rest), refusal: refusal},
		"a narrower one": {files: load("Ref,Words\n" + strings.Repeat("R7,"+sentence+"\n", 3) + "Family,DocID,Text\nG,JON0001,a\n"), refusal: refusal},
		"by the flag":    {files: load("ABC0001," + sentence + ",\n" + rest), options: Options{IrregularRows: true}, want: "JON0001=a"},
		"a title block":  {files: load("Matter:,Smith v Jones and others,\nBy:,Ann,\n2024-01-05,Export of all the mail,\nPROD001,,\n" + rest), want: "JON0001=a"},
	})
}

func TestTitlesThatAreLeftOutAreCounted(t *testing.T) {
	if said := scan(t, loadFile(t, "Smith v Jones\nExported by Ann\nid,text\n1,a\n"), Options{}).Format(); !strings.Contains(said, "2 rows left out") {
		t.Error(said)
	}
}
