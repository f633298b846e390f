//go:build !unix

package tensorhost

import "testing"

func guarded(_ testing.TB, count int) []float32 { return make([]float32, count) }
