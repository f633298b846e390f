package main

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/parquet-go/parquet-go"

	"capline/internal/lab/functiontest"
)

func TestAJobsParquetFilesHaveItsTypesBeforeAnyResult(t *testing.T) {
	t.Parallel()
	p, module := newCluster(t), fileOf(t, "f.wasm", string(functiontest.Example(t)))
	id := p.ok("submit", folderOf(t, documents(20)), "--cap", "100%", "--no-combine", "--function", module)
	write := func(flags ...string) (schema, cursor string) {
		path := filepath.Join(t.TempDir(), "rows.parquet")
		var news struct{ Cursor string }
		must(t, json.Unmarshal([]byte(p.ok(append([]string{"results", id, "-o", path, "--json"}, flags...)...)), &news))
		content, err := os.ReadFile(path)
		must(t, err)
		file, err := parquet.OpenFile(bytes.NewReader(content), int64(len(content)))
		must(t, err)
		return file.Schema().String(), news.Cursor
	}
	first, cursor := write("--since", "start")
	early, _ := write("--partial")
	p.addWorkers("o", 2)
	whole, _ := write("--wait")
	second, cursor := write("--since", cursor)
	last, _ := write("--since", cursor)
	for name, schema := range map[string]string{"first": first, "second": second, "last": last, "partial": early} {
		if schema != whole {
			t.Errorf("the %s file has %s, and the whole job %s", name, schema, whole)
		}
	}
}
