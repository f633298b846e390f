package intake

import (
	"fmt"
	"math/rand/v2"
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

func TestARangeTakesInItsDocumentsWhereverTheirRowsAreAndHoweverTheyAreNumbered(t *testing.T) {
	for seed := range uint64(200) {
		r := rand.New(rand.NewPCG(seed, 2))
		numbering, first := oneOf(r, "N%d", "N%05d", "%d", "VOL1-%03d", "m%d.eml"), oneOf(r, 7, 9, 20, 98)
		page := func(n int) string { return fmt.Sprintf(numbering, first+n) }
		// The parent has pages 0 and 1, and its attachment 2 and 3.
		attachment, last := page(2), page(3)
		if r.IntN(4) == 0 {
			attachment, last = page(0)+"_0001", page(0)+"_0002"
		}
		cells := fmt.Sprintf(oneOf(r, `,"BegAttach":"%s","EndAttach":"%s"`, `,"AttachRange":"%s-%s"`, `,"AttachRange":"%s - %s"`), page(0), last)
		saved := func(onAttachment string) string {
			row := func(id, cells string) string { return fmt.Sprintf(`{"id":%q,"text":"a"%s}`+"\n", id, cells) }
			rows := []string{row(page(-1), ""), row(page(0), cells), row(attachment, onAttachment), row(page(4), "")}
			r.Shuffle(len(rows), func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
			return loadFile(t, strings.Join(rows, ""))
		}
		t.Run(fmt.Sprint(seed, cells), func(t *testing.T) {
			expectError(t, saved(""), Options{}, "would be parted")
			if in := scan(t, saved(cells), Options{DocsPerGroup: 1}); in.Groups != 3 {
				t.Errorf("with the range on both rows there are %d groups", in.Groups)
			}
		})
	}
	const ranges = "id,BegAttach,EndAttach,text\n"
	expectReadingsInGroups(t, map[string]reading{
		"a range of numbered attachments": {files: load(ranges + "1,2,3,a\n2,,,b\n3,,,c\n"), refusal: "would be parted"},
		"a range within another":          {files: load(ranges + "N2,N2,N3,b\nN1,N1,N4,a\nN4,N1,N4,d\n"), refusal: "would be parted"},
		"pages of another numbering":      {files: load(ranges + "1,0001,0009,a\n2,0001,0009,b\n3,,,c\n"), want: "1=a 2=b / 3=c"},
		"a list is no range":              {files: load("id,AttachRange,text\nN1,N1;N3,a\nN2,,b\nN3,N1;N3,c\n"), want: "N1=a N3=c / N2=b"},
	})
}

func TestFilesOfJSONLinesThatShareAFamilysNameAreAskedAboutWhereItMatters(t *testing.T) {
	lines := func(prefix string) string { return rowsOf(`{"id":"`+prefix+`%d","family":1,"text":"a"}`, 1, 3) }
	two := files{"a.jsonl": lines("A"), "b.jsonl": lines("B")}
	const together = "A1=a A2=a B1=a B2=a"
	expectReadings(t, map[string]reading{
		"with no flag":    {files: two, seesGroups: true, refusal: "--joined-families shared"},
		"shared":          {files: two, seesGroups: true, options: Options{JoinedFamilies: "shared"}, want: together},
		"apart":           {files: two, options: Options{JoinedFamilies: "apart"}, want: "A1=a A2=a / B1=a B2=a"},
		"each alone":      {files: two, want: together},
		"one job's parts": {files: files{"part-0.json": lines("A"), "part-1.json": lines("B")}, seesGroups: true, want: together},
	})
}

func TestAttachmentsWithinALineAreNotLeftOutInSilence(t *testing.T) {
	const nested, refusal = `{"id":1,"family":"F","text":"a","attachments":[{"id":3,"text":"` + sentence + `"}]}` + "\n", "a line of its own"
	plain := rowsOf(`{"id":"A%d","family":"F","text":"b"}`, 0, 2*sampledRows)
	expectReadings(t, map[string]reading{
		"each alone":         {files: load(nested), refusal: refusal},
		"beside families":    {files: load(plain + nested), seesGroups: true, refusal: refusal},
		"as children":        {files: load(`{"id":1,"text":"a","Children":[{"name":"b"},{"Body":"ok"}]}`), refusal: refusal},
		"further down":       {files: load(`{"id":1,"msg":"a","mail":{"children":[{"msg":"b"}]}}`), options: Options{TextColumn: "msg"}, refusal: refusal},
		"by path":            {files: load(`{"id":1,"text":"a","attachment":{"text_path":"1.txt"}}`), refusal: refusal},
		"under their names":  {files: load(`{"id":1,"text":"a","attachments":{"lease.pdf":{"text":"b"}}}`), refusal: refusal},
		"with a line too":    {files: load(`{"id":"M1","text":"a","attachments":[{"id":"A1","text":"b"}]}` + "\n" + `{"id":"A1","family":"M1","text":"b"}`), want: "M1=a A1=b"},
		"only their bytes":   {files: load(`{"id":1,"text":"a","attachments":[{"id":2,"content":"JVBERi0x"},[],7]}`), want: "1=a"},
		"by the flag":        {files: load(nested), options: Options{NoFamilies: true}, want: "1=a"},
		"only their names":   {files: load(`{"id":1,"text":"a","attachments":[{"name":"b.pdf","type":"text","text":null}]}`), want: "1=a"},
		"another kind's too": {files: load(`{"id":1,"text":"a","spans":[{"id":1,"text":"a"}]}`), want: "1=a"},
	})
}
