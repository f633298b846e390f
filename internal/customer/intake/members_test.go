package intake

import "testing"

func TestAMemberIsReadAsAKeyIs(t *testing.T) {
	inner := Options{TextColumn: "mail.body"}
	expectReadings(t, map[string]reading{
		"a list of blocks":     {files: load(`{"id":1,"mail":{"body":["a",{"text":"b"}]}}`), options: inner, refusal: "must be a string or a number"},
		"an object":            {files: load(`{"id":1,"mail":{"body":{"text":"b"}}}`), options: inner, refusal: "must be a string or a number"},
		"within null":          {files: load(`{"id":1,"mail":{"body":"a"}}` + "\n" + `{"id":2,"mail":null}` + "\n" + `{"id":3,"mail":NaN}`), options: inner, want: "1=a / 2= / 3="},
		"under a key with dot": {files: load(`{"id":1,"a.b":{"c.d":"e"}}`), options: Options{TextColumn: "a.b.c.d"}, want: "1=e"},
		"behind an empty text": {files: load(`{"id":1,"text":"a"}` + "\n" + `{"id":2,"text":null,"content":[{"text":"b"}]}`), refusal: `"content" must be a string`},
		"a blank text":         {files: load(`{"id":1,"text":"a"}` + "\n" + `{"id":2,"text":"\f"}`), seesGroups: true, want: "1=a / 2=\f"},
	})
	if in := scan(t, loadFile(t, `{"meta":{"n":1},"text":"a"}`), Options{IDColumn: "meta.n", Each: true}); in.IDType != AnyIntegerIDs {
		t.Errorf("an integer became an ID of type %d", in.IDType)
	}
}
