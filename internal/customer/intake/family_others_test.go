package intake

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestAFamilyColumnMustAgreeWithListsOfAttachments(t *testing.T) {
	const parted = "which would be parted from this one"
	table := func(heading, cell string) files {
		return load(fmt.Sprintf("id,Family,%s,text\nMSG-1,F1,,a\nATT-1,F1,,b\nMSG-2,,%q,c\nATT-2,,,d\n7,,,e\n", heading, cell))
	}
	lines := func(member string) files {
		return load(`{"id":"M1","family":"F","text":"a"}` + "\n" + `{"id":"A1","family":"F","text":"b"}` + "\n" + `{"id":"M2","text":"c",` + member + "}\n" + `{"id":"A2","text":"d"}` + "\n" + `{"id":7,"text":"e"}`)
	}
	const asTable, asLines = "MSG-1=a ATT-1=b / MSG-2=c / ATT-2=d / 7=e", "M1=a A1=b / M2=c / A2=d / 7=e"
	expectReadingsInGroups(t, map[string]reading{
		"one":                 {files: table("AttachmentIDs", "ATT-2"), refusal: parted},
		"a list":              {files: table("Child Documents", "X; ATT-2"), refusal: parted},
		"Python's list":       {files: table("attachments", "['X', 'ATT-2']"), refusal: parted},
		"numbers":             {files: table("Attachments", "9 7"), refusal: parted},
		"a parent":            {files: table("Attached To", "MSG-1"), refusal: parted},
		"a count":             {files: table("Attachment Count", "7"), want: asTable},
		"files' names":        {files: table("Attachments", "Exhibit 7 signed.pdf"), want: asTable},
		"settled by the flag": {files: table("AttachmentIDs", "ATT-2"), options: Options{FamilyKey: "id"}, want: asTable},
		"an array":            {files: lines(`"attachments":["A2"]`), refusal: parted},
		"within an object":    {files: lines(`"meta":{"attachments":["A2"]}`), refusal: parted},
		"objects":             {files: lines(`"attachments":[{"id":"A2","text":"d"}]`), refusal: parted},
		"keyed by ID":         {files: lines(`"attachments":{"A2":{"size":7}}`), refusal: parted},
		"names keyed by ID":   {files: lines(`"meta":{"attachments":{"A2":"a.pdf"}}`), refusal: parted},
		"other rows' keys":    {files: lines(`"attachments":{"A1":null}`), want: asLines},
		"numbered apart":      {files: lines(`"attachments":{"7":"a.pdf"}`), options: Options{Ignored: []string{"attachments"}}, answers: parted, want: asLines},
		"keyed by number":     {files: lines(`"attachments":{"7":"a.pdf","8":"b.pdf"}}` + "\n" + `{"id":8,"family":"M2","text":"f"`), refusal: parted},
		"keyed by letters":    {files: lines(`"meta":{"attachments":{"abc":{"size":3}}}}` + "\n" + `{"id":"abc","text":"f"`), refusal: parted},
		"keyed by place":      {files: lines(`"attachments":{"1":"a.pdf","7":"b.pdf"}`), options: Options{Ignored: []string{"attachments"}}, answers: parted, want: asLines},
		"keyed by part":       {files: lines(`"attachments":{"2":"a.pdf","7":"b.pdf"}}` + "\n" + `{"id":"M3","text":"f","attachments":{"2":"c.pdf"}`), options: Options{Ignored: []string{"attachments"}}, answers: parted, want: "M1=a A1=b / M2=c / M3=f / A2=d / 7=e"},
		"texts keyed by ID":   {files: lines(`"attachments":{"A9":"Please see the advice."}`), refusal: "would get no label"},
		"long names by ID":    {files: lines(`"attachments":{"A9":"Minutes of the board.docx"}`), want: asLines},
		"objects' numbers":    {files: lines(`"attachments":[{"id":7}]`), refusal: parted},
		"keys further in":     {files: lines(`"attachments":{"files":{"A2":{}}}`), refusal: parted},
		"objects' sizes":      {files: lines(`"attachments":[{"name":"x","size":7}]`), want: asLines},
	})
	if in := scan(t, inputOf(t, table("AttachmentIDs", "ATT-2")), eachAlone); !slices.Equal(in.Unasked, []string{"AttachmentIDs"}) {
		t.Errorf("a rerun would not be asked about the list: %q", in.Unasked)
	}
}

func TestOneFamilyColumnDoesNotVouchForRowsThatHaveAnother(t *testing.T) {
	part := func(prefix, members string) string {
		return rowsOf(`{"id":"`+prefix+`%d","text":"a"`+members+`}`, 1, 3)
	}
	parts := func(first, second string) files {
		return files{"part-1.jsonl": part("A", first), "part-2.jsonl": part("B", second)}
	}
	named := Options{FamilyColumn: "envelope"}
	expectReadingsInGroups(t, map[string]reading{
		"in two files":       {files: parts(`,"envelope":"E"`, `,"Family":"F"`), options: named, refusal: `column "Family"`},
		"in one file":        {files: load(part("A", `,"envelope":"E"`) + part("B", `,"Family":"F"`)), options: named, refusal: `column "Family"`},
		"under one header":   {files: load("id,envelope,Family,text\nA1,E,,a\nA2,E,,a\nB1,,F,a\nB2,,F,a\n"), options: named, refusal: `column "Family"`},
		"under any name":     {files: parts(`,"family":"E"`, `,"Umschlag":"F"`), refusal: `column "Umschlag"`},
		"chosen by the flag": {files: load("id,envelope,GroupID,text\nA1,E,x,a\nA2,E,x,a\nB1,,x,a\n"), options: named, want: "A1=a A2=a / B1=a"},
		"with nulls omitted": {files: parts(`,"family":"E","by":"Ann"`, `,"by":"Bob"`), want: "A1=a A2=a / B1=a / B2=a"},
	})
}

func TestALooseDocumentJoinsNoFamilyThatOnlyHasItsNumber(t *testing.T) {
	expectReadingsInGroups(t, map[string]reading{
		"two counters":     {files: load("id,FamilyID,text\n1,1,a\n2,1,b\n3,,c\n4,2,d\n5,2,e\n6,3,f\n7,3,g\n"), refusal: "line 4: column \"FamilyID\" seems to count"},
		"parents' numbers": {files: load("id,FamilyID,text\n1,,a\n2,1,b\n3,,c\n4,3,d\n"), want: "1=a 2=b / 3=c 4=d"},
	})
}

func TestAMemberOfAnObjectIsCheckedAgainstTheFamilyColumn(t *testing.T) {
	for members, refusal := range map[string]string{
		`"parent_id":"A0"`: "meta.parent_id", `"mail":{"BegAttach":"A0"}`: "meta.mail.BegAttach", `"family_id":"F"`: "meta.family_id",
		`"family":"F","parent_id":"A0"`: "", `"parent_id":"elsewhere"`: "", `"parent_id":null,"family_id":null`: "", `"thread":{"parent_id":"A0"}`: "",
	} {
		path := loadFile(t, rowsOf(`{"id":"A%d","text":"a","meta":{"family":"F"}}`, 0, 2)+`{"id":"B","text":"b","meta":{`+members+`}}`)
		in, err := Scan(t.Context(), path, Options{FamilyColumn: "meta.family", DocsPerGroup: 1})
		if err == nil {
			err = in.Close()
		}
		if (err == nil) != (refusal == "") || err != nil && !strings.Contains(err.Error(), refusal) {
			t.Errorf("%s: %v", members, err)
		}
	}
}

func TestANumberThatIsAnotherFamilysIDIsAskedAboutUnlessItsHeadingCounts(t *testing.T) {
	const parted = "which would be parted from this one"
	// Rows 1 to 60 are twenty mails with two attachments each.
	for name, cells := range map[string]func(id, mail int) (family, other int){
		"a count":    func(id, mail int) (int, int) { return mail, map[bool]int{true: 2}[id == mail] },
		"a flag":     func(id, mail int) (int, int) { return mail, map[bool]int{true: 1}[id == mail] },
		"a position": func(id, mail int) (int, int) { return mail, id - mail },
		"parents, and each row is its own family": func(id, mail int) (int, int) { return id, 1 + mail/30*30 },
		"parents, of which one is wrong":          func(id, mail int) (int, int) { return mail, mail - map[bool]int{true: 3}[id == 60] },
		"a logo beside a mail's own attachment":   func(id, mail int) (int, int) { return mail, []int{mail + 1, 60, 0}[id-mail] },
		"an attachment that every mail shares":    func(id, mail int) (int, int) { return mail, map[bool]int{true: 60}[id == mail] },
	} {
		t.Run(name, func(t *testing.T) {
			under := func(heading string) string {
				table := "id,family," + heading + ",text\n"
				for id := 1; id <= 60; id++ {
					family, other := cells(id, id-(id-1)%3)
					table += fmt.Sprintf("%d,%d,%d,a\n", id, family, other)
				}
				return loadFile(t, table)
			}
			for _, heading := range []string{"Attachments", "AttachmentIDs", "attachment_id"} {
				expectError(t, under(heading), Options{}, parted)
				scan(t, under(heading), Options{Ignored: []string{heading}})
				scan(t, under(heading), eachAlone)
			}
			if !strings.HasPrefix(name, "parents") {
				scan(t, under("attachment_idx"), Options{})
			}
		})
	}
}
