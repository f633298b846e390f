package export

import (
	"testing"

	"capline/internal/lab/knownbugs"
)

func TestNoSpreadsheetWorksOutAListOfNumbers(t *testing.T) {
	cell := spreadsheetText("-1 -2")
	knownbugs.Expect(t, "spreadsheet-works-out-a-list-of-numbers", cell == "-1 -2", "the cell is "+cell)
}
