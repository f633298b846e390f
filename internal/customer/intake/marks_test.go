package intake

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestATextIsKnownAsAnEarlierReleaseReadItWithOrWithoutItsMarks(t *testing.T) {
	for _, c := range []struct{ name, content, earlier string }{
		{"mail.dat", "þidþ\x14þtextþ\nþaþ\x14þSent from Outlook® for iOSþ\n", "Sent from Outlook® for iOS"},
		{"mail.jsonl", `{"id":"a","text":"one\r\ntwo"}`, "\ufeffone\r\ntwo"},
		{"mail.jsonl", `{"id":"a","text":"\ufeffone\r\ntwo"}`, "one\r\ntwo"},
	} {
		path := filepath.Join(t.TempDir(), c.name)
		if err := os.WriteFile(path, []byte(c.content), 0o600); err != nil {
			t.Fatal(err)
		}
		in, err := Scan(t.Context(), path, Options{})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = in.Close() })
		for texts, err := range in.EarlierTexts(t.Context(), func(uint32) bool { return true }) {
			if err != nil || !slices.Contains(texts, exactText([]byte(c.earlier))) {
				t.Errorf("%q is not known as %q (%v)", c.content, c.earlier, err)
			}
		}
	}
}
