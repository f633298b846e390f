package cli

import (
	"strings"
	"testing"
)

func TestAnUploadWhoseManifestIsLostIsNotAdvisedToSubmitAgain(t *testing.T) {
	var report statusReport
	report.Terms.Groups, report.Terms.Cap, report.Stored = 2, 1, 1
	for _, report.ManifestLost = range []bool{false, true} {
		var p page
		report.print(&p)
		if p.endTable(); strings.Contains(p.text.String(), "the same submit") == report.ManifestLost {
			t.Error(p.text.String())
		}
	}
}
