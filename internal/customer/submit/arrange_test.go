package submit

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"capline/internal/customer/intake"
	"capline/internal/customer/sent"
	"capline/internal/proto/spec"
)

func TestNewMembersOfAFamilyThatNoGroupHoldsAreSentOnlyIfItMayBeSplit(t *testing.T) {
	const known = spec.MaxGroupDocs + 1
	export, path := []byte("id,family,text\n"), filepath.Join(t.TempDir(), "export.csv")
	for i := range known + 1 {
		export = fmt.Appendf(export, "A%d,F,Note %[1]d\n", i)
	}
	if err := os.WriteFile(path, export, 0o600); err != nil {
		t.Fatal(err)
	}
	in, err := intake.Scan(t.Context(), path, intake.Options{SplitOversized: true})
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = in.Close() }()
	for large, want := range map[Treatment]sent.Fate{RefuseLarge: sent.Keep, KeepLarge: sent.Keep, SplitLarge: sent.Send} {
		fates := append(slices.Repeat([]sent.Fate{sent.Leave}, known), sent.Send)
		if beside := keepFamiliesWhole(in, fates, large); fates[known] != want || beside[0] {
			t.Errorf("with %q the new member's fate is %v, and the others run again: %v", large, fates[known], beside[0])
		}
	}
}
