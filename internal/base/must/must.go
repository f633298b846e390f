// Package must is for steps that fail only on a wrong size or type, which their callers rule out.
// It is never for input.
package must

// Get returns v, and panics if there is an error.
func Get[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
