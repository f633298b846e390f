//go:build !linux

package volunteer

// threadLimits has none, since other systems limit only a user's processes, and generously.
func threadLimits(string) (_ []threadLimit, own int) { return nil, 0 }
