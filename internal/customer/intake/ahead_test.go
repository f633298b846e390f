package intake

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// manyStretches is longer than a block. It has one document a group, each named by its number.
func manyStretches(t *testing.T) *Input {
	var lines []byte
	for i := range 2000 {
		lines = fmt.Appendf(lines, `{"id":"%d","text":"%s"}`+"\n", i, strings.Repeat("x", i*7919%9000))
	}
	path := filepath.Join(t.TempDir(), "docs.jsonl")
	if err := os.WriteFile(path, lines, 0o600); err != nil {
		t.Fatal(err)
	}
	in, err := Scan(t.Context(), path, Options{DocsPerGroup: 1})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = in.Close() })
	return in
}

func TestGroupsReadAheadArriveInOrder(t *testing.T) {
	next := 0
	for docs, err := range manyStretches(t).All(t.Context()) {
		if err != nil || docs[0].ID != fmt.Sprint(next) {
			t.Fatalf("in place of group %d: %d documents, %v", next, len(docs), err)
		}
		next++
	}
	if next != 2000 {
		t.Errorf("the groups ended at %d", next)
	}
}

func TestACancelledReadNeverLooksComplete(t *testing.T) {
	in := manyStretches(t)
	for _, cancelAt := range []int{0, 1, 700} {
		ctx, cancel := context.WithCancel(t.Context())
		if cancelAt == 0 {
			cancel()
		}
		var last error
		groups := 0
		for _, last = range in.All(ctx) {
			if groups++; groups == cancelAt {
				cancel()
			}
		}
		cancel()
		if !errors.Is(last, context.Canceled) && (last != nil || groups != in.Groups) {
			t.Errorf("cancelled at group %d: ended after %d with %v", cancelAt, groups, last)
		}
	}
}
