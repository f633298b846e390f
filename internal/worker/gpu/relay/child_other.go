//go:build !(linux && amd64)

package relay

// Supported is false where Start always fails.
const Supported = false

func startChild(string, []string, int, []string) (child, []byte, error) {
	return nil, nil, ErrUnsupported
}
