// Package knownbugs has the tests that are expected to fail: one for each row of docs/known-issues.md,
// and for each limit of the model in docs/guarantees.md.
//
// Most are scripts in testdata/AREA/NAME, which show a bug on real processes. They run only with -scripts, since they
// need Python, and some need root. One that gives no verdict fails. A test in Go calls Expect.
package knownbugs

import "testing"

// Expect ends a test that looks for a known issue. Timing can hide a bug, so neither outcome fails it.
func Expect(t testing.TB, name string, shown bool, evidence string) {
	t.Helper()
	if shown {
		t.Skipf("fails as expected, for the known issue %s: %s", name, evidence)
	}
	t.Logf("the known issue %s did not show: %s. If it is fixed, make this an ordinary test, and take it out of docs/known-issues.md", name, evidence)
}
