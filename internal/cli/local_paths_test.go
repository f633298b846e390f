package cli

import (
	"os"
	"strings"
	"testing"

	"capline/internal/base/must"
)

func TestAURLIsNotTakenForALocalPath(t *testing.T) {
	t.Chdir(t.TempDir())
	t.Setenv("CAPLINE_HOME", t.TempDir())
	refuses := func(line, name string) {
		var said strings.Builder
		if code := Run(t.Context(), strings.Fields(line), strings.NewReader(""), &said, &said); code != exitUsage || !strings.Contains(said.String(), name) || !strings.Contains(said.String(), "URL") {
			t.Errorf("%s exits with %d: %s", line, code, &said)
		}
	}
	for line, name := range map[string]string{
		"--home s3://bucket/state login":                 "--home",
		"--home s3:/bucket/state jobs":                   "--home",
		"up --dir gs://bucket/cluster":                   "--dir",
		"up --blobs s3:/bucket":                          "two slashes",
		"worker status --dir s3://bucket/w":              "--dir",
		"results job -o gs://bucket/labels.csv":          "--output",
		"audit job --save https://host/bundle":           "--save",
		"audit job --against a --against s3://b/c":       "--against",
		"try mail --function s3://bucket/f.wasm":         "--function",
		"try mail --model s3:/bucket/m":                  "--model",
		"try mail --root s3://bucket/texts":              "--root",
		"drill d.json --out s3://bucket/out":             "--out",
		"backup s3://bucket/backup":                      "FOLDER",
		"restore backup file:///var/lib/capline":         "FOLDER",
		"cluster fill-mirror s3://bucket/mirror":         "FOLDER",
		"cluster add 127.0.0.1:1 abfss://container/data": "FOLDER",
	} {
		refuses(line, name)
	}
	t.Setenv("CAPLINE_HOME", "s3://bucket/state")
	refuses("jobs", "CAPLINE_HOME")
	if made := must.Get(os.ReadDir(".")); len(made) > 0 {
		t.Errorf("they made %v", made)
	}
}
