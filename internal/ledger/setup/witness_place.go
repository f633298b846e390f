package setup

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"path/filepath"
	"slices"
	"strings"

	"capline/internal/base/blob"
	"capline/internal/proto/layout"
)

// A witness is worth something only if it does not go back in time with the ledgers and their store.

// ParseWitness returns what the operator wrote in a form that suits any working folder. It is empty for NoWitness.
func ParseWitness(text string) (location string, _ error) {
	switch {
	case text == "":
		return "", errors.New("name a witness, or " + NoWitness)
	case strings.EqualFold(text, NoWitness):
		return "", nil
	case !strings.Contains(text, "://"):
		return filepath.Abs(text)
	}
	if err := blob.CheckNew(text); err != nil {
		return "", fmt.Errorf("the witness: %w", err)
	}
	return text, nil
}

// SpansHosts reports whether a layout's ledgers are on more than one machine, going by their addresses.
func SpansHosts(l layout.Layout) bool {
	return len(slices.Compact(slices.Sorted(slices.Values(hostsOf(l))))) > 1
}

func hostsOf(l layout.Layout) (hosts []string) {
	for _, addr := range l.Addrs() {
		host, _, _ := net.SplitHostPort(addr)
		hosts = append(hosts, canonicalHost(host))
	}
	return hosts
}

const thisMachine = "localhost"

func canonicalHost(host string) string {
	ip, err := netip.ParseAddr(host)
	switch {
	case err != nil:
		return strings.TrimSuffix(strings.ToLower(host), ".")
	case ip.IsLoopback():
		return thisMachine
	}
	return ip.Unmap().String()
}

// CheckWitness refuses a witness that would share the fate of the blob store or the ledgers. The folders are ledgers', on this machine.
func CheckWitness(location, blobs string, l layout.Layout, folders ...string) error {
	if location == "" {
		return nil
	}
	witness, store := placeOf(location), placeOf(blobs)
	if witness.within(store) || store.within(witness) {
		return fmt.Errorf("the witness %s and the blob store %s lie one within the other, so a copy of one would have both: name a place apart", location, blobs)
	}
	for _, folder := range folders {
		if witness.within(placeOf(folder)) {
			return fmt.Errorf("the witness %s is within %s, which has a ledger's files, and would go back in time with them: name a place apart", location, folder)
		}
	}
	return CheckWitnessAcrossHosts(location, blobs, l)
}

// CheckWitnessAcrossHosts is the part of CheckWitness that changes with the layout. It looks at no folder, so no hung mount holds it up.
func CheckWitnessAcrossHosts(location, blobs string, l layout.Layout) error {
	switch witness, store := bucketPlace(location), bucketPlace(blobs); {
	case location == "" || !SpansHosts(l):
		return nil
	case witness.bucket == "":
		return fmt.Errorf("the witness %s is a folder, and so may be on a ledger's disk: ledgers on several hosts need an s3:// bucket, on none of their machines", location)
	case witness.bucket == store.bucket && witness.server == store.server:
		return fmt.Errorf("the witness is in the blob store's bucket, %s, and would be copied or put back with it: name another bucket", store.bucket)
	case witness.host == thisMachine || slices.Contains(hostsOf(l), witness.host):
		return fmt.Errorf("the witness is served from %s, which is a ledger's machine, and so is on its disk: name a bucket elsewhere", witness.host)
	}
	return nil
}

// A place is where a store keeps its blobs. Only a bucket has more than a path.
type place struct {
	// server is the host with its port. Both are empty for Amazon, whose buckets have one name at every endpoint.
	host, server, bucket string
	// path ends in a slash.
	path string
}

func placeOf(location string) place {
	u, err := url.Parse(location)
	if !strings.Contains(location, "://") || err != nil {
		return folderPlace(location)
	} else if u.Scheme == "file" {
		return folderPlace(filepath.FromSlash(u.Path))
	}
	return bucketPlace(location)
}

// bucketPlace is zero for a folder.
func bucketPlace(location string) place {
	u, err := url.Parse(location)
	if err != nil || u.Scheme != "s3" {
		return place{}
	}
	p := place{bucket: u.Host, path: strings.TrimSuffix(u.Path, "/") + "/"}
	if endpoint, err := url.Parse(u.Query().Get("endpoint")); err == nil && endpoint.Host != "" {
		if host := canonicalHost(endpoint.Hostname()); !strings.HasSuffix(host, ".amazonaws.com") {
			p.host, p.server = host, net.JoinHostPort(host, cmp.Or(endpoint.Port(), map[string]string{"http": "80", "https": "443"}[endpoint.Scheme]))
		}
	}
	return p
}

// folderPlace follows links, as far as the folder exists.
func folderPlace(folder string) place {
	folder, _ = filepath.Abs(folder) // It fails only without a working folder, and the path is then compared as it is.
	for above, rest := folder, ""; above != filepath.Dir(above); above, rest = filepath.Dir(above), filepath.Join(filepath.Base(above), rest) {
		if resolved, err := filepath.EvalSymlinks(above); err == nil {
			folder = filepath.Join(resolved, rest)
			break
		}
	}
	return place{path: strings.TrimSuffix(filepath.ToSlash(folder), "/") + "/"}
}

func (p place) within(other place) bool {
	return p.server == other.server && p.bucket == other.bucket && strings.HasPrefix(p.path, other.path)
}

// isSamePlace also holds for one bucket with other credentials or another region. It looks at no folder.
func isSamePlace(a, b string) bool {
	return a == b || bucketPlace(a) == bucketPlace(b) && bucketPlace(a) != place{}
}
