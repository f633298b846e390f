package intake

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func expectReadingsInGroups(t *testing.T, all map[string]reading) {
	for name, test := range all {
		test.seesGroups = true
		all[name] = test
	}
	expectReadings(t, all)
}

func TestAnyFilledColumnIsAskedAboutUnlessTheFunctionSeesEachDocumentAlone(t *testing.T) {
	const rows = 3000
	for name, cell := range map[string]func(i int) any{
		"codes":          func(i int) any { return fmt.Sprint("F", i/3) },
		"large families": func(i int) any { return fmt.Sprint("F", i/250) },
		"addresses":      func(i int) any { return fmt.Sprintf("a%d@corp.com", i/3) },
		"one pair":       func(i int) any { return fmt.Sprint("G", min(i, rows-2)) },
		"one cell":       func(i int) any { return map[int]string{rows - 1: "0"}[i] },
		"lengths":        func(i int) any { return 100 + i*7919%150 },
		"embeddings":     func(i int) any { return strings.Repeat("-0.5 1e-05 ", 9) },
	} {
		t.Run(name, func(t *testing.T) {
			saved := func(header, row string) string {
				content := []byte(header)
				for i := range rows {
					content = fmt.Appendf(content, row, i, cell(i))
				}
				return loadFile(t, string(content))
			}
			const question = `--family-column "Bundle", or pass --no-families`
			for _, path := range []string{saved("id,body,Empty,Bundle\n", "D%d,a,NULL,%v\n"), saved("", `{"id": %d, "text": "a", "empty": [], "Bundle": "%v"}`+"\n")} {
				expectError(t, path, Options{}, question)
				if in := scan(t, path, eachAlone); in.Families != 0 || !slices.Equal(in.Unasked, []string{"Bundle"}) || !slices.Equal(in.Columns.Unread, in.Unasked) {
					t.Errorf("%d families, with %q unread and %q unasked", in.Families, in.Columns.Unread, in.Unasked)
				}
				if in := scan(t, path, Options{NoFamilies: true}); in.Families != 0 || in.Unasked != nil {
					t.Errorf("%d families, and %q unasked", in.Families, in.Unasked)
				}
			}
			expectError(t, saved("þidþ\x14þtextþ\x14þBundleþ\n", "þD%dþ\x14þaþ\x14þ%vþ\n"), eachAlone, question)
		})
	}
}

func TestAListOfAttachmentsIsNeverTakenInSilence(t *testing.T) {
	for prefix, lists := range map[string][]string{
		"":    {"Doc 13 image001.png", "#13, #14", "Doc 13; Doc 14", "13-14", "[13]", `NATIVES\13.pdf`},
		"ABC": {"ABC13/ABC14", "ABC13;ABC14", `VOL1\ABC13.pdf`, "{ABC13}", "lease.pdf"},
	} {
		for _, list := range lists {
			path := loadFile(t, fmt.Sprintf("id,Attachments,text\n%[1]s12,\"%[2]s\",a\n%[1]s13,,b\n%[1]s14,,c\n", prefix, list))
			expectError(t, path, Options{}, "--no-families")
			expectError(t, path, Options{FamilyColumn: "Attachments"}, "the family on every row")
		}
	}
	// A list of one ties its two rows, and must not vouch for the longer ones.
	path := loadFile(t, "id,Anlagen,text\n1,2,a\n2,,b\n3,4;5,c\n4,,d\n5,,e\n")
	expectError(t, path, Options{FamilyColumn: "Anlagen"}, "line 4: this row's list")
}

func TestTheDocumentedHeadingsNeedNoFlag(t *testing.T) {
	for heading := range strings.SplitSeq("Family Group,Group Identifier,Parent Document ID,BEGATTACH,Production::Begin Attachment,ATTACHRANGE,PARENT_BATES,GROUPID,FAMILYID,ParentDocId", ",") {
		expectGroups(t, scan(t, loadFile(t, "id,Custodian,"+heading+",text\nR1,Ann,R1,a\nR2,Ann,R1,b\nR3,Bob,R3,c\n"), Options{}), "R1=a R2=b", "R3=c")
	}
	const ranges = "BegDoc,BegAttach,EndAttach,Text\n"
	expectReadingsInGroups(t, map[string]reading{
		"a range that ties nothing": {files: load(ranges + "N01,N01,N03,a\nN04,N04,N04,b\n"), want: "N01=a / N04=b"},
		"a range on the attachment": {files: load(ranges + "N01,,,a\nN04,N01,N05,b\n"), want: "N01=a N04=b"},
		"a range of attachments":    {files: load(ranges + "N01,N02,N03,a\nN02,,,b\nN03,,,c\n"), refusal: "would be parted"},
		"the index of pandas":       {files: load(",id,text\n0,A,a\n1,B,b\n"), want: "A=a / B=b"},
		"a column that ties none":   {files: load("id,Family,Bundle,text\n1,F1,x,a\n2,F2,x,b\n"), refusal: `--family-column "Bundle"`},
		"attachments within a row":  {files: load(`{"id": 1, "text": "a", "attachments": [{"text": "b"}]}`), refusal: "--no-families"},
		"a key with no column":      {files: load("id,Bates,text\n1,N1,a\n"), options: Options{FamilyKey: "Bates"}, refusal: "has no family column"},
		"flags that contradict":     {files: load("id,Set,text\n1,F,a\n"), options: Options{FamilyColumn: "Set", NoFamilies: true}, refusal: "contradicts"},
	})
}

func TestJoinedExportsThatShareAFamilysNameAreAskedAbout(t *testing.T) {
	const header, question = "id,Family,text\n", "--joined-families shared"
	joined := func(exports ...string) files { return load(header + strings.Join(exports, header)) }
	afresh := joined("A1,1,a\nA2,1,b\n", "B1,1,c\nB2,1,d\n")
	expectReadings(t, map[string]reading{
		"one family each":      {files: afresh, refusal: question},
		"with the column":      {files: afresh, options: Options{FamilyColumn: "Family"}, refusal: question},
		"shared":               {files: afresh, options: Options{JoinedFamilies: "shared"}, want: "A1=a A2=b B1=c B2=d"},
		"apart":                {files: afresh, options: Options{JoinedFamilies: "apart"}, want: "A1=a A2=b / B1=c B2=d"},
		"with other starts":    {files: joined("A1,F1,a\nA2,F2,b\n", "B1,F3,c\n", "C1,F4,d\nC2,F2,e\n"), refusal: question},
		"numbers that are IDs": {files: joined("1,1,a\n2,2,b\n", "3,1,c\n"), refusal: question},
		"other names":          {files: joined("A1,1,a\nA2,1,b\n", "B1,2,c\n"), want: "A1=a A2=b / B1=c"},
		"a document's ID":      {files: joined("A1,A1,a\nA2,A2,b\n", "B1,A1,c\n"), want: "A1=a B1=c / A2=b"},
		"a parent's number":    {files: load("id,Parent,text\n1,,a\n2,1,b\nid,Parent,text\n5,1,e\n"), want: "1=a 2=b 5=e"},
		"no family":            {files: joined("A1,-1,a\nA2,1,b\n", "B1,-1,c\n"), want: "A1=a / A2=b / B1=c"},
	})
}
