package intake

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
)

func TestFamiliesAreWholeOrRefused(t *testing.T) {
	threes := func(volume, name string, size, rows int) string {
		csv := "DocID," + name + ",Text\n"
		for i := range rows {
			csv += fmt.Sprintf("%s%04d,%s%04d,x\n", volume, i, volume, i-i%size)
		}
		return csv
	}
	const parted = "would be parted"
	const pivot = "id,BegAttach,Parent ID,text\nA1,A1,,a\nA2,A1,,b\nA3,A3,A1,c\n"
	const ranges = "BegDoc,BegAttach,EndAttach,Text\nN001,N001,N005,a\nN002,%s,b\nN006,,,c\n"
	expectReadingsInGroups(t, map[string]reading{
		"a parent of 0":            {files: load("id,ParentID,text\n1,0,a\n2,1,b\n3,0,c\n"), want: "1=a 2=b / 3=c"},
		"or of -1":                 {files: load("id,Family,text\n1,-1,a\n2,-1,b\n"), want: "1=a / 2=b"},
		"a document that's 0":      {files: load("id,ParentID,text\n0,,a\n1,0,b\n2,,c\n"), want: "0=a 1=b / 2=c"},
		"a family of 0":            {files: load("id,Family,text\na,0,a\nb,0,b\nc,1,c\n"), want: "a=a b=b / c=c"},
		"most in family 0":         {files: load("id,Family,text\n" + rowsOf("A%d,0,x", 0, 20) + "B1,1,x\n"), refusal: "20 documents have 0 for their family"},
		"a parent of 000":          {files: load("id,ParentID,text\n" + rowsOf("A%d,000,x", 0, 20) + "B1,A1,x\n"), refusal: "20 documents have 000 for their family"},
		"or of a word":             {files: load("id,ParentID,text\n" + rowsOf("A%d,ROOT,x", 0, 20) + "B1,A1,x\n"), refusal: "20 documents have ROOT"},
		"a family of (none)":       {files: load("id,Family,text\n" + rowsOf("A%d,(none),x", 0, 20) + "B1,F1,x\n"), refusal: "20 documents have (none)"},
		"a parent that is absent":  {files: load("id,ParentID,text\n" + rowsOf("A%d,ZIP1,x", 0, 10) + "B1,,x\nB2,B1,x\n"), want: "A0=x A1=x A2=x A3=x A4=x A5=x A6=x A7=x A8=x A9=x / B1=x B2=x"},
		"a range on attachments":   {files: load("id,AttachRange,text\nA1,,a\nA2,A1-A3,b\nA3,A1-A3,c\n"), refusal: parted},
		"of bare numbers":          {files: load("id,AttachRange,text\n9,,a\n10,9 - 11,b\n11,9 - 11,c\n"), refusal: parted},
		"of IDs with dashes":       {files: load("id,Family,text\nA-1,,a\nA-1.1,A-1–A-1.2,b\nA-1.2,A-1–A-1.2,c\n"), refusal: parted},
		"a parent in another case": {files: load("id,BegAttach,text\nA1,,a\nA2,a1,b\n"), refusal: parted},
		"a name that has an ID":    {files: load("id,Family,text\nA1,,a\nA2,Box A1,b\nA3,Box A1,c\n"), options: Options{FamilyKey: "id"}, want: "A2=b A3=c / A1=a"},
		"an ID within a parent's":  {files: load("id,Parent,text\nA1,,a\nA1-2,,b\nA3,A1-2,c\n"), want: "A1-2=b A3=c / A1=a"},
		"a file named by a number": {files: load("id,Family,Attachments,text\n1,F,3 (3 KB),a\n2,F,,b\n3,G,,c\n"), want: "1=a 2=b / 3=c"},
		"a family with a number":   {files: load("id,Family,text\n1,Set 3,a\n2,Set 3,b\n3,,c\n"), want: "1=a 2=b / 3=c"},
		"a parent of Y or N":       {files: load("id,Parent,text\n1,Y,a\n2,N,b\n3,N,c\n"), refusal: "has only [N Y], which does not say"},
		"or of P or A":             {files: load("id,Parent,text\n1,P,a\n2,A,b\n3,A,c\n"), refusal: "does not say of which family"},
		"families with letters":    {files: load("id,Family,text\n1,P,a\n2,A,b\n3,A,c\n"), want: "2=b 3=c / 1=a"},
		"parents with letters":     {files: load("id,Parent,text\nP,,a\nA,P,b\nC,A,c\n"), want: "P=a A=b C=c"},
		"the kind of member":       {files: load("id,Parent/Attachment,text\n1,Parent,a\n2,Attachment,b\n"), refusal: "does not say of which family"},

		"a later export":        {files: load(threes("A", "FamilyID", 3, 3000) + threes("B", "Lead Document", 3, 6)), refusal: `--family-column "Lead Document"`},
		"each by its own name":  {files: load(threes("A", "FamilyID", 2, 2) + threes("B", "Lead", 2, 2)), options: Options{FamilyColumn: "Lead", Joined: "yes"}, want: "A0000=x A0001=x / B0000=x B0001=x"},
		"two unknown names":     {files: load(threes("A", "Lead", 3, 9) + threes("B", "Haupt", 3, 9)), options: Options{FamilyColumn: "Lead"}, refusal: `any of ["Haupt"] may hold its families`},
		"a range on the parent": {files: load(fmt.Sprintf(ranges, ",")), refusal: parted},
		"whatever the flag":     {files: load(fmt.Sprintf(ranges, ",")), options: Options{FamilyColumn: "BegAttach"}, refusal: parted},
		"a range in one cell":   {files: load("id,AttachRange,text\nA1,A1-A3,a\nA2,,b\nA3,,c\n"), refusal: parted},
		"a range on every row":  {files: load(fmt.Sprintf(ranges, "N001,N005")), want: "N001=a N002=b / N006=c"},
		"a list that is named":  {files: load("id,Anlagen,text\nA1,A2; A3,a\nA2,,b\nA3,,c\n"), options: Options{FamilyColumn: "Anlagen"}, refusal: parted},
		"a list that agrees":    {files: load("id,Family,AttachmentIDs,text\nA1,F,A2;A3,a\nA2,F,,b\nA3,F,,c\n"), want: "A1=a A2=b A3=c"},
		"a nested key":          {files: load(rowsOf(`{"id": %d, "meta": {"set": 7}, "text": "x"}`, 1, 3)), options: Options{FamilyColumn: "meta.set"}, want: "1=x 2=x"},
		"a code on some rows":   {files: load("id,Family,Parent ID,text\nA1,,,a\nA2,F1,A1,b\n"), refusal: `--family-column "Parent ID"`},

		"a thread's parent":    {files: load("id,BegAttach,ThreadParentID,text\nA1,A1,,a\nA2,A1,,b\nA3,A3,A1,c\n"), want: "A1=a A2=b / A3=c"},
		"two that differ":      {files: load(pivot), refusal: `pass --family-column "BegAttach", or --family-column "Parent ID"`},
		"which a flag settles": {files: load(pivot), options: Options{FamilyColumn: "BegAttach"}, want: "A1=a A2=b / A3=c"},
		"a date in its name":   {files: load("id,Consolidated Family,text\nA1,A1,a\nA2,A1,b\n"), refusal: `--family-column "Consolidated Family"`},

		"nested by Bates":   {files: load("id,Bates,Parent Bates,text\n1,N1,N1,a\n2,N2,N1,b\n3,N3,N2,c\n"), refusal: `--family-key "Bates"`},
		"under their boxes": {files: load("id,Bates,Parent Bates,text\n1,N1,Inbox,a\n2,N2,N1,b\n"), refusal: `--family-key "Bates"`},
		"flat by Bates":     {files: load("id,Bates,Parent Bates,text\n1,N1,N1,a\n2,N2,N1,b\n3,N3,N3,c\n"), want: "1=a 2=b / 3=c"},
	})
}

func TestAFamilyOfZeroIsNotNamed(t *testing.T) {
	var names []string
	err := scan(t, loadFile(t, "id,ParentID,text\n1,0,a\n2,1,b\n3,0,c\n"), Options{}).NamedFamilies(func(name []byte, _ []uint32) error {
		names = append(names, string(name))
		return nil
	})
	if err != nil || strings.Join(names, " ") != "1" {
		t.Errorf("the families are %q: %v", names, err)
	}
}

// heapOf is what a value keeps in memory.
func heapOf(make func() any) int {
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	kept := make()
	runtime.GC()
	runtime.ReadMemStats(&after)
	runtime.KeepAlive(kept)
	return int(after.HeapAlloc) - int(before.HeapAlloc)
}

func TestMemoryFollowsNeitherFamiliesNamesNorUnusedCells(t *testing.T) {
	const rows = 10_000
	var csv strings.Builder
	csv.WriteString("id,family,text\n")
	for i := range rows {
		fmt.Fprintf(&csv, "A%d,%01000d,x\n", i, 1+i%(rows/2))
	}
	named := loadFile(t, csv.String())
	if kept := heapOf(func() any { return scan(t, named, Options{JoinedFamilies: "shared"}) }); kept > 200*rows {
		t.Errorf("it keeps %d bytes for each row", kept/rows)
	}
	in := scan(t, loadFile(t, "id,text,html\nA1,"+strings.Repeat("a", hugeBytes)+",\""+strings.Repeat("b\n", 3*hugeBytes)+"\"\n"), eachAlone)
	if kept := heapOf(func() any { return groupsOf(t, in) }); kept > 3*hugeBytes {
		t.Errorf("a document of %d bytes keeps %d", hugeBytes, kept)
	}
}

func TestFilesAsToolsSaveThemAreRead(t *testing.T) {
	encoder, _ := zstd.NewWriter(nil)
	packed := string(encoder.EncodeAll([]byte("id,text\n1,a\n"), nil))
	var zipped bytes.Buffer
	w := gzip.NewWriter(&zipped)
	_, _ = w.Write([]byte("id,text\n1,a\n"))
	_ = w.Close()
	expectReadings(t, map[string]reading{
		"CR CR LF":             {files: load("id,text\r\r\n1,\"a,\r\r\nb\"\r\r\n2,c\r\r\n"), want: "1=a,\nb / 2=c"},
		"in a DAT":             {files: load("þidþ\x14þtextþ\r\r\nþ1þ\x14þaþ\r\r\n"), want: "1=a"},
		"a doubled thorn":      {files: load("þidþ\x14þtextþ\nþþþaþ\x14þsamþþykkt þþþ\nþbþ\x14þsamþykkt þþ\n"), want: "þa=samþykkt þ / b=samþykkt þ"},
		"a comma in a heading": {files: load("id,\"Name, First\",text\n1,x, a\n"), want: "1= a"},
		"pzstd":                {files: load("\x50\x2a\x4d\x18\x04\x00\x00\x00\x00\x00\x00\x00" + packed), want: "1=a"},
		"gzip":                 {files: load(zipped.String()), want: "1=a"},
		"zstd --long":          {files: load("\x28\xb5\x2f\xfd\x00\xa8\x09\x00\x00a"), refusal: "unpack it first"},
		"a hidden Maildir":     {files: files{"cur/1": "a", ".Sent/cur/2": "b"}, refusal: ".Sent is a folder of mail"},
	})
	if in := scan(t, write(t, ".", files{"a": "a", ".old/1": "b", ".old/deep/2": "c"}), Options{}); in.Skipped != 2 {
		t.Errorf("%d files are said to be left out", in.Skipped)
	}
}

func TestAFileOfManyDocumentsIsKnownInAnyForm(t *testing.T) {
	byNumber, byWord, cells := map[string]any{}, map[string]any{}, [][]any{}
	for i := range fewestItems {
		byNumber[fmt.Sprint(i)], byWord[strings.Repeat("k", 1+i)], cells = sentence, map[string]any{"m": sentence}, append(cells, []any{i, sentence})
	}
	text := func(value any) string {
		encoded, _ := json.Marshal(value)
		return string(encoded)
	}
	for name, content := range (files{
		"columns.json": text(map[string]any{"id": map[string]int{"0": 0, "1": 1}, "text": byNumber}),
		"index.json":   text(byWord),
		"split.json":   text(map[string]any{"columns": []string{"id", "text"}, "data": cells}),
		"lists.json":   `{"text": [` + strings.Repeat(`"`+sentence+`",`, fewestItems) + `"x"]}`,
		"nan.json":     `[{"a": NaN}, {"a": 1}]`,
		"escaped.json": `["\u5951\u7d04\u306f\u4e94\u6708\u306b\u7d42\u4e86", "契約は五月に終了します"]`,
		"japanese.csv": "番号,本文\n1,契約は五月に終了します\n2,契約は五月に終了します\n",
		"one.xml":      "<all>" + strings.Repeat(`<m id="1">`+sentence+`</m>`, 3) + "</all>",
		"latin.xml":    "<all>" + strings.Repeat("<m id=\"1\" to=\"\xe9\">"+sentence+`</m>`, 3) + "</all>",
	}) {
		expectError(t, write(t, ".", files{name: content}), Options{}, name, "--whole-files")
	}
	in := scan(t, write(t, ".", files{
		"mail.json":  text(map[string]any{"subject": sentence, "body": sentence, "parts": []string{sentence, sentence}}),
		"page.xml":   "<a>" + strings.Repeat(`<p class="x">`+sentence+`</p>`, 3) + "</a>",
		"letter.txt": "From Ann, with thanks\n\nFrom May on\nthe lease ends\n",
		"ps.eml":     "From a@example.org Mon Jan  8 10:00:00 2024\nSubject: b\n\nFrom what I hear, it is fine.\nPS: call me\n\nTo: all\n",
		"link.txt":   "From Ann\n\nFrom what I hear, it is at 10:30.\nhttps://example.org/x\n\nAnn\n",
	}), Options{})
	if in.Documents != 5 {
		t.Errorf("five files gave %d documents", in.Documents)
	}
}
