package blob_test

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"capline/internal/base/blob"
	"capline/internal/lab/drill/s3front"
)

func startFront(t *testing.T, rules s3front.Rules) *s3front.Store {
	front, err := s3front.Start(s3front.Options{Dir: filepath.Join(t.TempDir(), "objects"), Counted: func(string) bool { return false }})
	expect(t, err, nil)
	t.Cleanup(front.Close)
	front.Enforce(rules)
	for _, variable := range s3front.Env {
		name, value, _ := strings.Cut(variable, "=")
		t.Setenv(name, value)
	}
	return front
}

// passesItsTrials does so twice, since the second finds the first's cell.
func passesItsTrials(t *testing.T, s blob.Store) {
	for range 2 {
		expect(t, errors.Join(blob.TryCells(t.Context(), s, "cell"), blob.TryBlobs(t.Context(), s, "blobs")), nil)
	}
}

func TestAStoreThatCannotKeepCellsIsRefusedByName(t *testing.T) {
	for cause, rules := range map[string]s3front.Rules{
		"default retention":       {ObjectLock: true, Retention: true},
		"several writes a second": {OneWriteASecond: true},
	} {
		err := blob.TryCells(t.Context(), open(t, startFront(t, rules).URL()), "cell")
		if !errors.Is(err, blob.ErrUnsuitable) || !strings.Contains(err.Error(), cause) {
			t.Errorf("want %q, got %v", cause, err)
		}
	}
}

func TestSwapsLeaveNoVersionBehind(t *testing.T) {
	front := startFront(t, s3front.Rules{ObjectLock: true})
	passesItsTrials(t, open(t, front.URL()))
	if left, _ := front.OldVersions(""); left > 0 {
		t.Errorf("%d versions are left", left)
	}
}
