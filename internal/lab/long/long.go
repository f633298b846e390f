// Package long marks the tests that `go test -short` leaves out. A costly rig marks every test that uses it.
package long

import "testing"

// Test skips the test under -short.
func Test(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("-short leaves out long tests")
	}
}
