package intake

import "testing"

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

		"left out by the flag": {files: load(withText), options: Options{NoFamilies: true}, want: "M1=a"},
		"and in its family":    {files: load(withText + `{"id": "A1", "family": "M1", "text": "b"}`), want: "M1=a A1=b"},
		"only described":       {files: load(listed), want: "M1=a"},
		"numbered apart":       {files: load(`{"id": 1, "text": "a", "attachments": [{"id": 2, "content": "JVBERi0x"}]}` + "\n" + `{"id": 2, "text": "b"}`), want: "1=a / 2=b"},
		"other things":         {files: load(`{"id": 1, "text": "a", "spans": [{"text": "the lease ends in May"}]}`), want: "1=a"},
	})
}
