package layout

import (
	"fmt"
	"net/url"
	"slices"
	"strings"
)

// The list of mirrors is in the reply to every heartbeat, and so is short.
const maxMirrors, maxMirrorBytes = 4, 200

// AddMirror returns the layout with one more mirror, which machines try after the others.
func (l Layout) AddMirror(text string) (Layout, error) {
	mirror, err := parseMirror(text)
	if err != nil || slices.Contains(l.Mirrors, mirror) {
		return l, err
	}
	if len(l.Mirrors) >= maxMirrors {
		return l, fmt.Errorf("a cluster has at most %d mirrors: remove one first", maxMirrors)
	}
	l.Version++
	l.Mirrors = slices.Concat(l.Mirrors, []string{mirror})
	return l, nil
}

// RemoveMirror undoes AddMirror.
func (l Layout) RemoveMirror(text string) (Layout, error) {
	mirror, _ := parseMirror(text)
	at := slices.Index(l.Mirrors, mirror)
	if at < 0 {
		return l, fmt.Errorf("%s is not among the cluster's mirrors, which are %q", text, l.Mirrors)
	}
	l.Version++
	l.Mirrors = slices.Concat(l.Mirrors[:at], l.Mirrors[at+1:])
	return l, nil
}

func parseMirror(text string) (string, error) {
	u, err := url.Parse(text)
	if err != nil || u.Scheme != "https" || u.Hostname() == "" || u.User != nil || strings.ContainsAny(text, "?#") || len(u.String()) > maxMirrorBytes {
		return "", fmt.Errorf("a mirror is an https:// URL of at most %d bytes, with no password, query or fragment, such as https://cdn.example.com/capline", maxMirrorBytes)
	}
	return strings.TrimRight(u.String(), "/"), nil
}
