package blob_test

import (
	"path/filepath"
	"strings"
	"testing"

	"capline/internal/lab/drill/s3front"
)

func TestTheDrillsS3Front(t *testing.T) {
	front, err := s3front.Start(s3front.Options{Dir: filepath.Join(t.TempDir(), "objects"), Counted: func(string) bool { return false }})
	if err != nil {
		t.Fatal(err)
	}
	defer front.Close()
	for _, variable := range s3front.Env {
		name, value, _ := strings.Cut(variable, "=")
		t.Setenv(name, value)
	}
	for _, c := range contract {
		t.Run(c.claim, func(t *testing.T) { c.check(t, open(t, strings.Replace(front.URL(), "?", "/"+c.claim+"?", 1))) })
	}
}
