//go:build !amd64 && !arm64

package vector

func native() []*Set { return nil }
