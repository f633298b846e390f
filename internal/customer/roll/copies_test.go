package roll

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"capline/internal/base/must"
	"capline/internal/customer/intake"
)

func TestOnlyTheVerySameBytesAreACopyWhateverTheIDs(t *testing.T) {
	long := strings.Repeat("more than a stretch of zeros ", len(zeros)/10)
	ids := []string{"1", "a longer ID", " padded ", "4", "5", "6", "7", "8"}
	texts := []string{"one\ntwo", "one\ntwo", "one\ntwo", "one\rtwo", "one\r\ntwo", "one®two", long, long}
	var lines []byte
	for i, id := range ids {
		lines = append(append(lines, must.Get(json.Marshal(map[string]string{"id": id, "text": texts[i]}))...), '\n')
	}
	path := filepath.Join(t.TempDir(), "rows.jsonl")
	if err := os.WriteFile(path, lines, 0o600); err != nil {
		t.Fatal(err)
	}
	in := must.Get(intake.Scan(t.Context(), path, intake.Options{}))
	defer func() { _ = in.Close() }() // It was only read.
	for i := range ids {
		for k := range ids {
			if got := (Member{ids[i], in.Descriptor(uint32(i))}).IsCopyOf(Member{ids[k], in.Descriptor(uint32(k))}); got != (texts[i] == texts[k]) {
				t.Errorf("whether %.12q is a copy of %.12q: %t", texts[i], texts[k], got)
			}
		}
	}
}
