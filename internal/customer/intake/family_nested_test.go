package intake

import (
	"strings"
	"testing"
)

func TestAttachmentsWithinARowAreNotLeftOutOrParted(t *testing.T) {
	const (
		withText = `{"id": "M1", "text": "a", "attachments": [{"id": "A1", "text": "the lease ends in May"}]}` + "\n"
		listed   = `{"id": "M1", "text": "a", "attachments": [{"id": "A1", "name": "lease.pdf"}]}` + "\n"
	)
	expectReadings(t, map[string]reading{
		"with their texts": {files: load(withText), refusal: `line 1: key "attachments" has attachments with texts`},
		"in a shard":       {files: files{"a.jsonl": withText}, refusal: `a.jsonl line 1: key "attachments"`},
		"further down":     {files: load(`{"id": 1, "msg": "a", "mail": {"children": [{"msg": "the lease ends in May"}]}}`), options: Options{TextColumn: "msg"}, refusal: `"mail.children"`},
		"by path":          {files: load(`{"id": 1, "text": "a", "attachment": {"text_path": "1.txt"}}`), refusal: "would get no label"},
		"as other rows":    {files: load(listed + `{"id": "A1", "text": "b"}`), refusal: "would be parted"},

		"under their names": {files: load(`{"id": 1, "text": "here is the lease", "attachments": {"lease.pdf": {"text": "the lease ends in May"}}}`), refusal: "would get no label"},

		"left out by the flag": {files: load(withText), options: Options{NoFamilies: true}, want: "M1=a"},
		"and in its family":    {files: load(withText + `{"id": "A1", "family": "M1", "text": "b"}`), want: "M1=a A1=b"},
		"only described":       {files: load(listed), want: "M1=a"},
		"numbered apart":       {files: load(`{"id": 1, "text": "a", "attachments": [{"id": 2, "content": "JVBERi0x"}]}` + "\n" + `{"id": 2, "text": "b"}`), want: "1=a / 2=b"},
		"other things":         {files: load(`{"id": 1, "text": "a", "spans": [{"text": "the lease ends in May"}]}`), want: "1=a"},
	})
}

func TestOneRowWithAttachmentsIsFoundOutsideTheSample(t *testing.T) {
	const rows = 10_000
	id := "B"
	for nameHash([]byte(id))%(rows+1) < uint64(sampleOf(rows+1)) {
		id += "1"
	}
	lines, table := rowsOf(`{"id": "A%d", "text": "a", "attachments": [{"name": "a.pdf"}]}`, 0, rows), "id,text,Attached To\n"+rowsOf("A%d,a,", 0, rows)
	with := func(members string) files {
		return load(lines + `{"id": "` + id + `", "text": "b", ` + strings.ReplaceAll(members, "TEXT", `{"text": "`+sentence+`"}`) + "}")
	}
	expectReadings(t, map[string]reading{
		"with a text":  {files: with(`"attachments": [TEXT]`), refusal: "would get no label"},
		"further down": {files: with(`"mail": {"Children": [TEXT]}`), refusal: "would get no label"},
		"in a list":    {files: with(`"attachment_ids": ["A7"]`), refusal: "would be split"},
		"by a key":     {files: with(`"attached_to": "A7"`), refusal: "would be split"},
		"by a column":  {files: load(table + id + ",b,A7\n"), refusal: `--family-column "Attached To"`},
	})
}
