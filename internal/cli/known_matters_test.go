package cli

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"capline/internal/base/must"
	"capline/internal/lab/knownbugs"
)

func TestABatchOfAGrowingExportKeepsOnlyItsOwnFamilies(t *testing.T) {
	t.Parallel()
	firm := newIdleCustomer(t)
	originOf := func(documents int) int64 {
		export := exportOf(t, documents, func(row int) (string, string) { return fmt.Sprint("D", row-row%2), proseOf(row) })
		id := firm.submit(export, "--cap", "100%", "--only-new").ID
		return must.Get(os.Stat(filepath.Join(firm.home, "jobs", id.String(), "origin"))).Size()
	}
	first, second := originOf(400), originOf(410)
	knownbugs.Expect(t, "growing-export-is-kept-for-each-batch", second > first/2, fmt.Sprintf("400 documents take %d bytes, and the next ten %d", first, second))
}

func TestAMatterTakesNoBatchWithOtherFields(t *testing.T) {
	t.Parallel()
	firm := newIdleCustomer(t)
	batchOf := func(first int) string {
		export := exportOf(t, 20, func(row int) (string, string) { return "", proseOf(first + row) })
		return edited(t, export, `"id":"D`, fmt.Sprintf(`"id":"B%d-`, first))
	}
	firm.submit(batchOf(0), "--cap", "100%", "--matter", "acme")
	other := []string{"submit", batchOf(100), "--cap", "100%", "--matter", "acme", "--model", tinyClassifier, "--home", firm.home}
	code := Run(t.Context(), other, strings.NewReader(""), io.Discard, io.Discard)
	knownbugs.Expect(t, "matter-takes-a-batch-with-other-fields", code == exitOK, fmt.Sprint("the second submit exits with ", code))
}
