package stage

import (
	"strings"
	"testing"

	"capline/internal/lab/drill/scenario"
)

func TestAFleetIsSplitOrRefusedByTheLimitOnOpenFiles(t *testing.T) {
	cast := &scenario.Cast{File: &scenario.File{Cluster: scenario.Cluster{Placers: 3}}, Machines: make([]scenario.Machine, 40_000)}
	if subfleets, err := localSubfleets(cast, 20_000, true); subfleets != 8 || err != nil {
		t.Errorf("got %d slices and %v", subfleets, err)
	}
	if _, err := localSubfleets(cast, 10_000, true); err == nil || !strings.Contains(err.Error(), "at least 6 placers") {
		t.Errorf("got %v", err)
	}
	if _, err := localSubfleets(cast, 256, false); err == nil || !strings.Contains(err.Error(), "several hosts") {
		t.Errorf("got %v", err)
	}
}
