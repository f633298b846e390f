package intake

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/japanese"
	"golang.org/x/text/encoding/simplifiedchinese"
	"golang.org/x/text/encoding/unicode/utf32"
)

// A reading is an input, and either the documents that it gives or a part of its refusal.
type reading struct {
	files         files
	options       Options
	want, refusal string
	// answers is a part of the refusal that the input gets without its options.
	answers string
	// seesGroups is for a function that does not declare each.
	seesGroups bool
}

// eachAlone is how the built-in function has an input read.
var eachAlone = Options{Each: true}

func load(content string) files { return files{"load": content} }

func expectReadings(t *testing.T, all map[string]reading) {
	for name, test := range all {
		t.Run(name, func(t *testing.T) {
			path := inputOf(t, test.files)
			test.options.Each = !test.seesGroups
			if test.refusal != "" {
				expectError(t, path, test.options, test.refusal)
				return
			}
			if test.answers != "" {
				expectError(t, path, Options{Each: test.options.Each}, test.answers)
			}
			if unanswered := test.options; unanswered.Joined != "" {
				unanswered.Joined = ""
				expectError(t, path, unanswered, "--joined "+test.options.Joined)
			}
			test.options.DocsPerGroup = 1
			expectGroups(t, scan(t, path, test.options), strings.Split(test.want, " / ")...)
		})
	}
}

// rowsOf repeats a row, with its number for each %d.
func rowsOf(row string, from, to int) (rows string) {
	for i := from; i < to; i++ {
		rows += strings.ReplaceAll(row, "%d", fmt.Sprint(i)) + "\n"
	}
	return rows
}

func TestUTF8IsNeverConvertedAndNothingElseIsTakenForIt(t *testing.T) {
	ansi, windows := func(text string) string { return encode(charmap.Windows1252, text) }, Options{Encoding: "windows-1252"}
	const dat = "þidþ\x14þtextþ\r\nþA1þ\x14þaþ\r\n"
	expectReadings(t, map[string]reading{
		"a load file under the flag": {files: files{"load": "id,path\nKöln,1.txt\n", "1.txt": ansi("café")}, options: windows, want: "Köln=café"},
		"a DAT under the flag":       {files: load(dat), options: windows, want: "A1=a"},
		"a shard under the flag":     {files: files{"a.jsonl": `{"id": "é", "text": "é"}`}, options: windows, want: "é=é"},
		"a control character":        {files: files{"a.txt": "é\x07"}, options: windows, want: "a.txt=é\x07"},
		"ASCII under UTF-16":         {files: files{"a.txt": "lease\x07"}, options: Options{Encoding: "utf-16le"}, want: "a.txt=lease\x07"},
		"Cyrillic with no zero":      {files: files{"a.txt": encode(littleEndian, "да")}, options: Options{Encoding: "utf-16le"}, want: "a.txt=да"},
		"ISO-2022-JP":                {files: files{"load": encode(japanese.ISO2022JP, "id,path\n契,1\n"), "1": encode(japanese.ISO2022JP, "約")}, options: Options{Encoding: "iso-2022-jp"}, want: "契=約"},
		"ANSI that is UTF-8 by luck": {files: load(ansi("id,text\n1,Spaß…\n2,é\n")), options: windows, want: "1=Spaß… / 2=é"},
		"GBK that is UTF-8 by luck":  {files: load(encode(simplifiedchinese.GBK, "id,text\n1,谢谢\n2,合同\n")), options: Options{Encoding: "gbk"}, want: "1=谢谢 / 2=合同"},
		"ANSI with pilcrows":         {files: load(ansi("þidþ¶þtextþ\nþ1þ¶þéþ\n")), want: "1=é"},
		"stray zeros":                {files: files{"a.txt": "a\x00b\x00 " + strings.Repeat(sentence, 3)}, want: "a.txt=a\x00b\x00 " + strings.Repeat(sentence, 3)},

		"CP866 that is UTF-8 by luck": {files: load(encode(charmap.CodePage866, "id,text\n1,Привет\n2,сам так рад там рак сам так\n")), options: Options{Encoding: "cp866"}, want: "1=Привет / 2=сам так рад там рак сам так"},
		"Thai that is UTF-8 by luck":  {files: load(encode(charmap.Windows874, "id,text\n1,สวัสดี\n2,รถยกลง\n")), options: Options{Encoding: "windows-874"}, want: "1=สวัสดี / 2=รถยกลง"},
		"a DAT that is so by luck":    {files: load(ansi(dat + "þA2þ\x14þSpaß…þ\nþA3þ\x14þéþ\n")), want: "A1=a / A2=Spaß… / A3=é"},
		"a capital before a break":    {files: load(ansi(dat + "þA2þ\x14þhär®UMEÅ®www®LULEÅ\u00a0seþ\n")), want: "A1=a / A2=här\nUMEÅ\nwww\nLULEÅ\u00a0se"},
		"or by the flag":              {files: load(ansi(dat + "þA2þ\x14þSpaß…þ\n")), options: windows, want: "A1=a / A2=Spaß…"},

		"UTF-8 after CP866":      {files: load(encode(charmap.CodePage866, "id,text\n1,Привет\n") + "2,да\n"), options: Options{Encoding: "cp866"}, refusal: "line 3 has text in UTF-8"},
		"a Czech capital":        {files: load(ansi("id,text\n1,é\n") + "2,Čech\n"), options: windows, refusal: "line 3 has text in UTF-8"},
		"after a capital":        {files: load(ansi("id,text\n1,é\n") + "2,Křen\n"), options: windows, refusal: "line 3 has text in UTF-8"},
		"Czech after ANSI":       {files: load(ansi("id,text\n1,é\n") + "2,Dvořak\n"), options: windows, refusal: "line 3 has text in UTF-8"},
		"Greek in ANSI's quotes": {files: load(ansi(dat) + "\xfeA2\xfe\x14\xfe5 μg\xfe\n"), refusal: "line 3 has text in UTF-8"},
		"UTF-8 by ANSI's breaks": {files: load(ansi(dat) + "\xfeA2\xfe\x14\xfeîle\xaecafé\xfe\n"), refusal: "line 3 has text in UTF-8"},
		"UTF-8 after ANSI":       {files: load(ansi(dat) + "\ufeff" + dat), refusal: "line 3 has text in UTF-8"},
		"ANSI after UTF-8":       {files: load("id,text\n1,é\n" + ansi("2,é\n")), options: windows, refusal: "line 2 has text in UTF-8, and line 3"},
		"UTF-8 in ANSI's quotes": {files: load(ansi(dat) + "\xfeA2\xfe\x14\xfeé\xfe\n"), refusal: "line 3 has text in UTF-8"},
		"an emoji in ANSI":       {files: load(ansi("id,text\n1,é\n") + "2,🙂\n"), options: windows, refusal: "line 3 has text in UTF-8"},
		"a family in ANSI":       {files: load(ansi("id,family,text\n1,Köln,a\n")), refusal: `the family "K\xf6ln" is not UTF-8`},
		"a heading in ANSI":      {files: load(ansi("Doc° ID,text\n1,a\n")), refusal: "the heading"},
		"UTF-16 and a zero":      {files: files{"a.txt": encode(littleEndian, sentence+"\x00")}, refusal: "--encoding utf-16le"},
		"UTF-16 and a bell":      {files: files{"a.txt": encode(bigEndian, "\x07"+sentence)}, refusal: "--encoding utf-16be"},
		"UTF-16 and an odd byte": {files: files{"a.txt": encode(littleEndian, sentence) + "\n"}, refusal: "--encoding utf-16le"},
		"UTF-32":                 {files: files{"a.txt": encode(utf32.UTF32(utf32.LittleEndian, utf32.IgnoreBOM), sentence)}, refusal: "UTF-32"},
		"a false mark":           {files: files{"a.txt": "\ufeffcaf\xe9"}, refusal: "bytes that are not UTF-8"},
	})
}

func TestARowThatContradictsTheHeaderIsRefusedByLine(t *testing.T) {
	const chat = "id,lang,type,text\nA1,en,text,a\n"
	three, survey := "id,text,who\n"+rowsOf("A%d,a,Legal", 1, 3), Options{IDColumn: "ResponseId", TextColumn: "Q1"}
	expectReadings(t, map[string]reading{
		"a break in a heading":      {files: load("Who,\"Date\nSent\",DocID,Text,Notes\nLegal,May,A1,a,\n"), want: "A1=a"},
		"and in a later one":        {files: load("DocID,\"Date\nSent\",Text\nA1,May,a\n"), want: "A1=a"},
		"a digit in a heading":      {files: load(three + "MD5 Hash,Control Number,Extracted Text\nff1,B1,b\n"), options: Options{Joined: "yes"}, want: "A1=a / A2=a / B1=b"},
		"a heading like a code":     {files: load(three + "SHA1,id,text\nff1,B1,b\n"), options: Options{Joined: "yes"}, want: "A1=a / A2=a / B1=b"},
		"a long heading":            {files: load(three + strings.Repeat("x", 200) + ",DocID,Body\nx,B1,b\n"), options: Options{Joined: "yes"}, want: "A1=a / A2=a / B1=b"},
		"dropped last cells":        {files: load(three + "A3,b\nA4,c\nA5,d,Legal\n"), want: "A1=a / A2=a / A3=b / A4=c / A5=d"},
		"a separator after each":    {files: load("id,text\nA1,a,\nA2,b,\n"), want: "A1=a / A2=b"},
		"empty attachments":         {files: load(three + "A2_0001,,\nA2.2,,\n"), want: "A1=a / A2=a / A2_0001= / A2.2="},
		"names of files":            {files: load("id,text\nmemo-1.txt,a\nminutes.txt,\nBoard notes," + sentence), want: "memo-1.txt=a / minutes.txt= / Board notes=" + sentence},
		"a caret in a text":         {files: load("id|text\n1|^ this\n2|\"a|b\"\n"), want: "1=^ this / 2=a|b"},
		"a face":                    {files: load("id|text\n1|^_^\n2|\"a\"\n3|b\n"), want: "1=^_^ / 2=a / 3=b"},
		"a thorn in a text":         {files: load("id,text\n1,þetta\n2,b\n"), want: "1=þetta / 2=b"},
		"a GUID with no header":     {files: load("{1-2},a\n"), options: Options{NoHeader: true, IDColumn: "1", TextColumn: "2"}, want: "{1-2}=a"},
		"cells that name columns":   {files: load(chat + "k3j2h4x9ab,id,text,ok\nabcdefgh,id,text,ya\n"), want: "A1=a / k3j2h4x9ab=ok / abcdefgh=ya", options: Options{Joined: "no"}},
		"and with no flag":          {files: load(chat + "BB-0001,id,text,ok\nk3j2h4x9ab,en,text,no\nqw3rt2uiop,id,text,ya\n"), want: "A1=a / BB-0001=ok / k3j2h4x9ab=no / qw3rt2uiop=ya"},
		"a header as wide":          {files: load(chat + "SHA256,DocID,Body,Custodian\nff,B1,b,Ann\n"), options: Options{Joined: "yes"}, want: "A1=a / B1=b"},
		"dropped at a new prefix":   {files: load("id,text,who\nABC001,a\nDEFG0001,b\n9f86d081884c,c\nabcdefabcdef,d\n"), want: "ABC001=a / DEFG0001=b / 9f86d081884c=c / abcdefabcdef=d"},
		"a heading as long as IDs":  {files: load("id,who,date,text\nemail_29,Bob,May,a\nfilename,DocID,Body,Subject\nf.msg,B1,b,Re\n"), options: Options{Joined: "yes"}, want: "email_29=a / B1=b"},
		"a greeting in quotes":      {files: load("id,text\nA1,\"Hi,\nsee this.\nThanks,\"\n"), want: "A1=Hi,\nsee this.\nThanks,"},
		"ID among words":            {files: load("id,text\nID," + sentence + "\nIL,b\n"), want: "ID=" + sentence + " / IL=b"},
		"ID after words":            {files: load("id,text\nHI,a\nID," + sentence), want: "HI=a / ID=" + sentence},
		"ID by the flag":            {files: load("id,type,text\nHI,text,a\nID,text,b\nIL,text,c\nid,,d\n"), options: Options{Joined: "no"}, want: "HI=a / ID=b / IL=c / id=d"},
		"names in a short row":      {files: load("id,lang,type,text,who\nA1,id,text,a\nA2,id,text,b\n"), want: "A1=a / A2=b"},
		"names in most cells":       {files: load("id,lang,text\nA1,en,a\nA2,id,text\n"), want: "A1=a / A2=text"},
		"a question for a heading":  {files: load(three + "id," + sentence + ",text\nB1,x," + sentence), options: Options{Joined: "yes"}, want: "A1=a / A2=a / B1=" + sentence},
		"joined with words for IDs": {files: load("id,who,date,text\nann,x,y,a\nCustodian,DocID,Body,Subject\nx,bob,b,y\n"), options: Options{Joined: "yes"}, want: "ann=a / bob=b"},
		"the same names, turned":    {files: load("id,text,Field001\n1,a,x\nField001,id,text\nx,2,b\n"), want: "1=a / 2=b"},
		"a greeting before a cell":  {files: load("id,text,who\nA1,\"Hi,\nsee this.\nThanks,\",Ann\n"), want: "A1=Hi,\nsee this.\nThanks,"},
		"an empty export":           {files: load(three + "DocID,Body\n"), options: Options{Joined: "yes"}, want: "A1=a / A2=a"},
		"with other columns":        {files: load(three + "Custodian,DocID,Body\n"), options: Options{Joined: "yes"}, want: "A1=a / A2=a"},
		"and between two":           {files: load(three + "DocID,Subject,Body\nAuthor,Body,DocID\nid,text,who\nB1,b,x\n"), options: Options{Joined: "yes"}, want: "A1=a / A2=a / B1=b"},
		"a greeting under a word":   {files: load("id,text\nann,\"Hi,\nsee this.\nThanks,\"\n"), want: "ann=Hi,\nsee this.\nThanks,"},
		"a greeting at the end":     {files: load("id,text\nA1,\"See this.\nThanks,\"\n"), want: "A1=See this.\nThanks,"},
		"the flag settles it":       {files: load(three + "See above,,\n"), options: Options{IrregularRows: true}, want: "A1=a / A2=a / See above="},

		"a bare break":             {files: load("id\ttext\twho\nA1\thello\n\nthe lease 1\tLegal\n"), refusal: "line 4: the row reads as the rest"},
		"a bare break, one word":   {files: load(three + "A3,hello\nThanks,Legal\n"), refusal: "line 5: the row reads as the rest"},
		"a bare break, a year":     {files: load(three + "A3,hello\n2024,Legal\n"), refusal: "line 5: the row reads as the rest"},
		"a bare break, a comma":    {files: load("id,text\nA1,hello\nThanks, Bob\n"), refusal: "line 3: the row reads as the rest"},
		"a bare separator":         {files: load("id,text,notes\nA1,a,\nA2,b,c,\n"), refusal: "line 3: the row has 4 fields"},
		"one in every row":         {files: load("id,text,notes\nA1,b, c,\n"), refusal: "line 2: the row has 4 fields"},
		"a later title":            {files: load(three + "Review set two,,\nid,text,who\nB1,b,Legal\n"), refusal: "line 4: the row reads as a title"},
		"a title like an ID":       {files: load(three + "Sheet2,,\nid,text,who\nB1,b,Legal\n"), refusal: "reads as its title"},
		"a total":                  {files: load(three + "Total,2,\n"), refusal: "line 4: the row reads as a title"},
		"a total as long as IDs":   {files: load("id,text\nk3j2h4x9,a\nSubtotal,20\n"), refusal: "line 3: the row reads as a title"},
		"a word as long as IDs":    {files: load("id,text\n9f86d081c,a\nmeanwhile, we met\n"), refusal: "line 3: the row reads as the rest"},
		"a total with its sum":     {files: load(three + "Total 2,2,\n"), refusal: "line 4: the row reads as a title"},
		"a rule":                   {files: load("id,text\n--,----\nA1,a\n"), refusal: "line 2: the row reads as a title"},
		"a comment above JSON":     {files: load("# mail\n" + `{"id": 1, "text": "a"}`), refusal: `starts with "# mail"`},
		"JSON with bare returns":   {files: load(`{"id": 1, "text": "a"}` + "\r" + `{"id": 2, "text": "b"}`), refusal: "bare carriage return"},
		"a header or a document":   {files: load(chat + "Key,id,text," + sentence + "\n"), refusal: "line 3: the row could be a document"},
		"ID of the type text":      {files: load("id,type,text\nHI,text,a\nID,text," + sentence), refusal: "line 3: the row could be a document"},
		"with a word for its text": {files: load("id,type,text\nHI,text,a\nID,text,Summary\n"), refusal: "line 3: the row could be a document"},
		"as the first row":         {files: load("id,type,text\nID,text,a\nA1,text,b\n"), refusal: "line 2: the row could be a document"},
		"a word for an ID":         {files: load(chat + "foo,id,text,ok\n"), refusal: "line 3: the row could be a document"},
		"and then another":         {files: load("id,lang,type,text\nfoo,id,text,ok\nbar,en,image,b\n"), refusal: "line 2: the row could be a document"},
		"a survey's questions":     {files: load("Date,ResponseId,Q1\nDate,Response ID,Why did you leave us?\nMay,R_1,a\n"), options: survey, refusal: "line 2: the row reads as a further row of the header"},
		"a survey's settings":      {files: load("ResponseId,Q1\n" + `"{""ImportId"":""_recordId""}","{""ImportId"":""QID1""}"` + "\nR_1,a\n"), options: survey, refusal: "line 2: the row reads as a further row of the header"},
		"unknown names later":      {files: load(three + "Nr,Von,Inhalt\n7,Recht,b\n"), refusal: "line 4: the row reads as the header"},
		"unknown names first":      {files: load("Nr,Inhalt\n1,a\n2,b\nid,text\n3,c\n"), refusal: "3 rows above the header"},
		"other quotes later":       {files: load("\"id\"|\"text\"\n\"A1\"|\"a\"\n^id^|^text^\n^B1^|^b^\n"), refusal: "line 4: the ID \"^B1^\" is in other quotes"},
		"another separator":        {files: load(three + "id;text;who\nB1;b;Legal\n"), refusal: "line 4"},

		"an odd ID in a quote":    {files: load("id\ttext\nm-1.txt\t\"a\nminutes\tb\nm-3.txt\t12\"\n"), refusal: "--quote none"},
		"most lines in a quote":   {files: load("id\ttext\nA1\t\"a\nand more\nA3\t12\"\n"), refusal: "--quote none"},
		"a short row in a quote":  {files: load("id\ttext\twho\nA1\t\"a\tx\nA2\tb\nA3\t12\"\tx\n"), refusal: "--quote none"},
		"a spaced row in a quote": {files: load("id,text\nA1,\"a\nA2, b\nA3,12\"\n"), refusal: "--quote none"},
		"empty rows in a quote":   {files: load("id,text\nann,\"a\nbob,\ncy,\ndi,\ned,12\"\n"), refusal: "--quote none"},
		"among numbered ones":     {files: load("id,text\nA1,\"a\nbob,\ncy,\ndi,\nA2,12\"\n"), refusal: "--quote none"},
		"with tabs":               {files: load("id\ttext\nann\t\"a\nbob\t\ncy\t\"\n"), refusal: "--quote none"},
		"a text that is a quote":  {files: load("id,text\nann,\"\nbob,12\"\n"), refusal: "--quote none"},
		"a signature":             {files: load("id,text,who\nA1,\"Hi\nBob\",x\n"), want: "A1=Hi\nBob"},
		"mail's headers":          {files: load("id\ttext\nA1\t\"From:\tAnn\nTo:\tBob\"\n"), want: "A1=From:\tAnn\nTo:\tBob"},
	})
}

func TestOnlyTheTextIsLabelled(t *testing.T) {
	texts := "id,text\n" + rowsOf("A%d,"+sentence, 0, 2*sampledRows)
	contract := "<lease>" + strings.Repeat(`<clause n="1">`+sentence+"</clause>", 3) + "</lease>"
	const indented = "{\r\n  \"id\": \"A1\",\r\n  \"notes\": NaN,\r\n  \"text\": \"a\\nb\"\r\n}\r\n"
	expectReadings(t, map[string]reading{
		"prose under another name": {files: load("id,Content,Message Body\n1,Email," + sentence + "\n"), refusal: `--text-column "Message Body"`},
		"in a script with no gaps": {files: load("id,Content,本文\n1,Email,契約は五月に終了します\n"), refusal: `--text-column "本文"`},
		"in a later export":        {files: load(texts + "id,Content,Inhalt\nB1,Email," + sentence + "\n"), refusal: `--text-column "Inhalt"`},
		"a long subject":           {files: load("id,Subject,text\n1," + sentence + ",ok\n"), want: "1=ok"},
		"the text's own HTML":      {files: load("id,text,Rich\n1,a b c d,<html><body>a b c d</body></html>\n"), want: "1=a b c d"},

		"NULL beside a text": {files: files{"load": "id,Bates,Text,OCR Text,Text Path\nNULL,B1,NULL,a,\\N\n2,B2,N/A,,2.txt\n3,B3,None,,\n", "2.txt": "b"}, want: "B1=a / 2=b / 3=None"},

		"a path that is not found": {files: load(texts + "B1,TEXT\\0001\\B1.txt\n"), refusal: "is the path of a file"},
		"a bare name":              {files: load(texts + "B1,0001.txt\n"), refusal: "is the path of a file"},
		"links in a later export":  {files: load(texts + "DocID,Body\nB1,https://example.com/d?id=1\n"), refusal: "holds links"},
		"a message is a link":      {files: load("id,text\n1,ok\n2,yes\n3,no\n4,www.example.com/terms.html\n"), want: "1=ok / 2=yes / 3=no / 4=www.example.com/terms.html"},
		"a contract's clauses":     {files: files{"a.xml": contract}, want: "a.xml=" + contract},
		"a message names a file":   {files: load("id,text\n1,ok\n2,yes\n3,no\n4,report.pdf\n5,see notes.txt\n"), want: "1=ok / 2=yes / 3=no / 4=report.pdf / 5=see notes.txt"},

		"indented JSON":        {files: files{"a.json": indented}, options: Options{TextColumn: "text"}, want: "A1=a\nb"},
		"with no flag":         {files: files{"a.json": indented}, refusal: "--whole-files"},
		"that lacks the key":   {files: files{"a.json": indented, "b.json": "{\n\"id\": 2\n}"}, options: Options{TextColumn: "text"}, refusal: `b.json line 1: found no column "text"`},
		"that is not UTF-8":    {files: files{"a.json": strings.Replace(indented, "A1", "\xe9", 1)}, options: Options{TextColumn: "text"}, refusal: "a.json line"},
		"an empty file":        {files: files{"a.json": "", "b.txt": "b"}, want: "b.txt=b / a.json="},
		"an empty part of one": {files: files{"0.json": "", "1.jsonl": `{"id": 1, "text": "a"}`}, want: "1=a"},
	})
}

func TestAPipedInputHasNoFolder(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("it names open files as Linux does")
	}
	secret := write(t, "a.txt", files{"a.txt": "private"})
	open := func(t *testing.T, file *os.File, err error) string {
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = file.Close() })
		return fmt.Sprint("/dev/fd/", file.Fd())
	}
	piped := func(content string) string {
		r, w, err := os.Pipe()
		name := open(t, r, err)
		_, _ = w.WriteString(content)
		_ = w.Close()
		return name
	}
	redirected, err := os.Open(loadFile(t, "id,path\n1,a.txt\n"))
	expectError(t, open(t, redirected, err), Options{}, "no folder", "--root")
	expectError(t, piped("id,path\n1,a.txt\n"), Options{}, "no folder", "--root")
	expectGroups(t, scan(t, piped("id,path\n1,a.txt\n"), Options{Root: filepath.Dir(secret)}), "1=private")
	if info, err := os.Stat(secret); err != nil || folderOf("/dev/stdin", info) != "" {
		t.Errorf("standard input has a folder: %v", err)
	}
}
